package io.kopra.storage.rocks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

class BackgroundErrorProbeTest {
    private boolean isStopped = true;
    private boolean hasSpace;
    private long nowNanos;

    @Test
    void failsOnlyIfTheErrorOutlastsTheFullDisk() throws Exception {
        BackgroundErrorProbe probe = new BackgroundErrorProbe(this::writeBatch, () -> hasSpace, () -> nowNanos);
        for (boolean hasSpaceNow : new boolean[] {false, false, true, false, true}) {
            hasSpace = hasSpaceNow;
            assertThatThrownBy(probe::checkWritable).isInstanceOf(RocksDBException.class);
            nowNanos += BackgroundErrorProbe.RECOVERY_TIMEOUT.toNanos();
        }
        isStopped = false;
        probe.checkWritable();

        isStopped = true;
        assertThatThrownBy(probe::checkWritable).isInstanceOf(RocksDBException.class);
        nowNanos += BackgroundErrorProbe.RECOVERY_TIMEOUT.toNanos();
        assertThatThrownBy(probe::checkWritable).isInstanceOf(IOException.class).hasMessageContaining("restart");
    }

    private void writeBatch() throws RocksDBException {
        if (isStopped) {
            throw new RocksDBException("No space left on device");
        }
    }
}

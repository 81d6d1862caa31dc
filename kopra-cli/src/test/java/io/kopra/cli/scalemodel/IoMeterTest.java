package io.kopra.cli.scalemodel;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.bench.store.ModelNode.DiskDelay;
import io.kopra.bench.store.NodeSample.PageIo;
import org.junit.jupiter.api.Test;

class IoMeterTest {
    private final IoMeter meter = new IoMeter(() -> DiskDelay.NONE);

    @Test
    void countsOneStepForEachSerialRead() {
        meter.finishReads(meter.startReads(1));
        meter.finishReads(meter.startReads(1));

        assertThat(meter.readTotals().requestStepCount()).isEqualTo(2);
    }

    @Test
    void countsOneStepForReadsThatAreIssuedTogether() {
        IoMeter.PendingRead singleRead = meter.startReads(1);
        IoMeter.PendingRead batch = meter.startReads(3);
        meter.finishReads(singleRead);
        meter.finishReads(batch);

        assertThat(meter.readTotals().requestReadCount()).isEqualTo(4);
        assertThat(meter.readTotals().requestStepCount()).isEqualTo(1);
    }

    @Test
    void countsSerialReadsThatOverlapASlowRead() {
        IoMeter.PendingRead slowRead = meter.startReads(1);
        meter.finishReads(meter.startReads(1));
        meter.finishReads(meter.startReads(1));
        meter.finishReads(slowRead);

        assertThat(meter.readTotals().requestStepCount()).isEqualTo(2);
    }

    @Test
    void countsNoStepForACheckpointRead() throws InterruptedException {
        Thread.ofPlatform()
                .name("kopra-checkpoint-helper")
                .start(() -> meter.finishReads(meter.startReads(1)))
                .join();

        assertThat(meter.readTotals()).isEqualTo(new PageIo(0, 0, 1, 0, 0));
    }
}

package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DominantCertificateTest {
    private final DominantCertificate dominant = new DominantCertificate();
    private long nowNanos;

    @Test
    void namesTheHeavyCertificateOnlyWhileAnotherOneIsDelayed() {
        recordBatches(/* otherCertificateId= */ 2, /* isLoopKeepingUp= */ false);
        assertThat(dominant.isDominant(1)).isTrue();
        assertThat(dominant.isDominant(2)).isFalse();

        recordBatches(/* otherCertificateId= */ 2, /* isLoopKeepingUp= */ true);
        assertThat(dominant.isDominant(1)).isFalse();

        recordBatches(/* otherCertificateId= */ 1, /* isLoopKeepingUp= */ false);
        assertThat(dominant.isDominant(1)).isFalse();
    }

    private void recordBatches(long otherCertificateId, boolean isLoopKeepingUp) {
        for (int index = 0; index < 25; index++) {
            nowNanos += Duration.ofMillis(10).toNanos();
            dominant.recordBatch(1, 100, isLoopKeepingUp, nowNanos);
            dominant.recordBatch(otherCertificateId, 10, isLoopKeepingUp, nowNanos);
        }
    }
}

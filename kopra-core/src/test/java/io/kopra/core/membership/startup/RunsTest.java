package io.kopra.core.membership.startup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.Run;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunsTest {
    /** Incarnation 5 ended at batch 100, and incarnation 6 has reached batch 200. Older ones are forgotten. */
    private static final NodeRecord OWN_RECORD = NodeRecord.newBuilder()
            .setMemberId(1)
            .setIncarnation(6)
            .addRuns(Run.newBuilder().setIncarnation(5).setRunId(55).setPreviousSequence(40))
            .addRuns(Run.newBuilder().setIncarnation(6).setRunId(66).setPreviousSequence(100))
            .build();

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, false",
        "4, 44, 30, false",
        "5, 55, 100, false",
        "6, 66, 200, false",
        "5, 55, 101, true",
        "6, 66, 201, true",
        "6, 61, 150, true",
        "7, 77, 0, true"
    })
    void findsALossOnlyIfThePeerHasSeenWhatTheDiskLacks(int incarnation, long runId, long sequence, boolean isLoss) {
        PeerRecord seen = PeerRecord.newBuilder()
                .setMemberId(1)
                .setIncarnation(incarnation)
                .setRunId(runId)
                .setSyncedSequence(sequence)
                .build();
        assertThat(Runs.findLoss(OWN_RECORD, 200, seen, "b1:1") != null).isEqualTo(isLoss);
    }
}

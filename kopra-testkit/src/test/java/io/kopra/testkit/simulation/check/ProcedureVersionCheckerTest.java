package io.kopra.testkit.simulation.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.testkit.simulation.cluster.Violation;
import org.junit.jupiter.api.Test;

class ProcedureVersionCheckerTest {
    private final ProcedureVersionChecker checker = new ProcedureVersionChecker(_ -> false);

    @Test
    void rejectsAnOlderVersionAtALaterPositionInEitherOrderOfResponses() {
        commitCall(5, 2);
        commitCall(3, 1);
        commitCall(6, 1, 2);

        assertThatThrownBy(() -> commitCall(4, 3)).isInstanceOf(Violation.class);
        assertThatThrownBy(() -> commitCall(7, 1)).isInstanceOf(Violation.class);
    }

    private void commitCall(long position, int... executedVersions) {
        for (int version : executedVersions) {
            checker.onProcedureExecuted("group", position - 1, ByteString.EMPTY, version);
        }
        checker.checkCommit("group", position, ByteString.EMPTY);
    }
}

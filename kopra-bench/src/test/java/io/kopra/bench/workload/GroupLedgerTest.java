package io.kopra.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupLedgerTest {
    @Test
    void keepsTheHighestPositionBeyondTheIntRange() {
        GroupLedger ledger = new GroupLedger(2);
        ledger.raisePosition(1, 1_800_000_000_000_002L);
        ledger.raisePosition(1, 1_800_000_000_000_001L);
        assertThat(ledger.getPosition(1)).isEqualTo(1_800_000_000_000_002L);
        assertThat(ledger.getPosition(0)).isZero();
    }
}

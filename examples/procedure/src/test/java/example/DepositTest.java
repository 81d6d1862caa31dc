package example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kopra.api.Counters;
import io.kopra.client.CommitOutcome;
import io.kopra.embedded.EmbeddedKopra;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DepositTest {
    @Test
    void depositReturnsTheBalance() throws Exception {
        try (EmbeddedKopra kopra = EmbeddedKopra.startCluster()) {
            CommitOutcome outcome = kopra.getClient()
                    .callProcedure("account/alice", Deposit.NAME, Counters.encodeCounter(100), Duration.ofSeconds(30));

            assertEquals(100, Counters.decodeCounter(outcome.requireCommitted().result()));
        }
    }
}

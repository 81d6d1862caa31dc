package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.TermRange;
import io.kopra.core.proto.TermTable;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import org.junit.jupiter.api.Test;

class TermCheckerTest {
    private static final TermTable TABLE = TermTable.newBuilder()
            .addRanges(TermRange.newBuilder().setFirstShard(2).setShardCount(1).addTerms(1))
            .build();

    private final TermChecker checker = new TermChecker();

    @Test
    void rejectsUnsyncedReportAndAcceptOfFencedBallot() {
        assertViolates("vote before sync", () -> checker.checkReportedTerms("a1", TABLE));

        checker.recordDurableBatch(
                "a1",
                1,
                WalBatch.newBuilder()
                        .addMetadataWrites(MetadataWrite.newBuilder()
                                .setKey(StoreKeys.SHARD_TERMS)
                                .setValue(TABLE.toByteString()))
                        .build());
        checker.checkReportedTerms("a1", TABLE);
        checker.checkAccept("a1", 3, Ballot.getDefaultInstance());
        checker.checkAccept("a1", 2, Ballot.newBuilder().setSite(1).setTerm(1).build());
        assertViolates("promise kept", () -> checker.checkAccept("a1", 2, Ballot.getDefaultInstance()));
    }
}

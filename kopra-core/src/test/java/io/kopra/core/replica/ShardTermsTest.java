package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.TermRange;
import io.kopra.core.proto.TermTable;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardTermsTest {
    private final TestVoter voter = new TestVoter();

    /** A joining member copies its terms from the former voter, so that must regain them after a rollback. */
    @ParameterizedTest
    @CsvSource({"1, 9", "0, 0"})
    void mergesTheTermsOfAMovingShardOnlyWhileItIsItsSource(int formerMemberId, int expectedTerm) {
        ShardMap.Builder shardMap = TestVoter.SHARD_MAP.toBuilder()
                .setVersion(2)
                .addMembers(Member.newBuilder().setMemberId(4));
        shardMap.getShardsBuilder(0)
                .setEpoch(2)
                .setMemberIds(0, 4)
                .setJoiningSites(1)
                .addJoins(Join.newBuilder().setEpoch(2).setFormerMemberId(formerMemberId));
        voter.topology.adoptShardMap(shardMap.build(), 1);

        voter.terms.mergeTerms(TermTable.newBuilder()
                .addRanges(TermRange.newBuilder().setShardCount(1).addAllTerms(List.of(0, 9, 0)))
                .build());

        assertThat(voter.terms.getTerm(0, 1)).isEqualTo(expectedTerm);
    }
}

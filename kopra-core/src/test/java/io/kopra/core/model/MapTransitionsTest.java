package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MapTransitionsTest {
    private static final ShardMap PREVIOUS = ShardMap.newBuilder()
            .setVersion(1)
            .setLastMemberId(3)
            .addSites(Site.getDefaultInstance())
            .addMembers(Member.newBuilder().setMemberId(1))
            .addMembers(Member.newBuilder().setMemberId(2))
            .addShards(Shard.newBuilder().setEpoch(1).addMemberIds(1))
            .build();

    @Test
    void namesTheRuleThatATransitionBreaks() {
        assertBroken(
                "only after a join",
                next -> next.getShardsBuilder(0).setEpoch(2).setMemberIds(0, 2));
        assertBroken("as its epoch", next -> next.getShardsBuilder(0).setGeneration(7));
        assertBroken(
                "comes with a new generation",
                next -> next.getShardsBuilder(0).setEpoch(2).setResetToken(7));
        assertBroken(
                "gives up a majority",
                next -> next.getShardsBuilder(0)
                        .setEpoch(2)
                        .setJoiningSites(1)
                        .addJoinsBuilder()
                        .setEpoch(2));
        assertBroken("members of that site", next -> next.removeMembers(0));
        assertBroken("one disk of one node", next -> next.addMembersBuilder().setMemberId(3));
        assertBroken(
                "keeps the layout", next -> next.setProvisionalBaseVersion(1).removeMembers(1));
        assertBroken("descends from", next -> next.setBranchId(7));
        assertBroken("its lifecycle", next -> next.getMembersBuilder(1).setState(MemberState.INVITED));
        assertBroken("no other role", next -> next.getShardsBuilder(0).addLearnerIds(1));
        assertBroken("learner_ids are members", next -> next.getShardsBuilder(0).addLearnerIds(3));
        assertBroken("during a backfill", next -> next.getShardsBuilder(0).addRetainedMemberIds(2));
        assertBroken(
                "no copy is released",
                next -> next.getShardsBuilder(0).setMemberIds(0, 2).addBackfillsBuilder());
    }

    private static void assertBroken(String expectedRule, Consumer<ShardMap.Builder> editMap) {
        ShardMap.Builder next = PREVIOUS.toBuilder().setVersion(2);
        MapTransitions.checkTransition(PREVIOUS, next.build());
        editMap.accept(next);
        assertThatThrownBy(() -> MapTransitions.checkTransition(PREVIOUS, next.build()))
                .hasMessageContaining(expectedRule);
    }
}

package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaTest implements Replica.Effector {
    private static final int FULL_SITE = 0;
    private static final int WITNESS_SITE = 4;

    private final List<String> appliedEffects = new ArrayList<>();
    private Replica replica = new Replica("group", 0, FULL_SITE);

    @Override
    public void applyEffects(Replica target, ByteString effects) {
        appliedEffects.add(effects.toStringUtf8());
    }

    @Override
    public void handleCommit(Replica target, Entry entry) {}

    private static Ballot createBallot(int round) {
        return Ballot.newBuilder().setRound(round).build();
    }

    private static Entry createEntry(String effects) {
        return Entry.newBuilder()
                .setState(GroupState.newBuilder()
                        .setPlacement(Placement.newBuilder().setFullSites(0b111)))
                .setEffects(ByteString.copyFromUtf8(effects))
                .build();
    }

    private void applyRecord(GroupRecord.Builder record) {
        replica.applyRecord(record.build(), this);
    }

    private void acceptEntries(int round, long firstPosition, String... effects) {
        AcceptedEntries.Builder accepted =
                AcceptedEntries.newBuilder().setBallot(createBallot(round)).setFirstPosition(firstPosition);
        for (String effect : effects) {
            accepted.addEntries(createEntry(effect));
        }
        applyRecord(GroupRecord.newBuilder().setAccepted(accepted));
    }

    @Test
    void replacesWholeTailInHigherBallot() {
        acceptEntries(1, 1, "a", "b", "c");
        applyRecord(GroupRecord.newBuilder().setCommitPosition(1));
        acceptEntries(2, 2, "x");
        applyRecord(GroupRecord.newBuilder().setCommitPosition(2));
        assertThat(appliedEffects).containsExactly("a", "x");
        assertThat(replica.getLastPosition()).isEqualTo(2);
    }

    @Test
    void appliesLearnedEntryInsteadOfOwnTail() {
        acceptEntries(1, 1, "lost");
        applyRecord(GroupRecord.newBuilder().addLearnedEntries(createEntry("chosen")));
        assertThat(appliedEffects).containsExactly("chosen");
    }

    @Test
    void retainsEntriesAtWitnessUntilStable() {
        replica = new Replica("group", 0, WITNESS_SITE);
        acceptEntries(1, 1, "a", "b");
        applyRecord(GroupRecord.newBuilder().setCommitPosition(2).setStablePosition(1));
        assertThat(appliedEffects).isEmpty();
        assertThat(replica.copyEntriesFrom(replica.getFirstHeapPosition())).containsExactly(createEntry("b"));
    }

    @Test
    void keepsMarkThroughPromiseAndClearsItOnHigherAccept() {
        applyRecord(GroupRecord.newBuilder().setMark(Ballots.createMark(createBallot(2), 5)));
        applyRecord(GroupRecord.newBuilder().setPromisedBallot(createBallot(3)));
        assertThat(replica.getMark()).isNotNull();
        acceptEntries(3, 1, "a");
        assertThat(replica.getMark()).isNull();
    }

    @Test
    void rejectsGapAndBrokenPromise() {
        acceptEntries(2, 1, "a");
        assertThatThrownBy(() -> acceptEntries(2, 3, "c")).isInstanceOf(InvariantViolationError.class);
        assertThatThrownBy(() -> acceptEntries(1, 2, "b")).isInstanceOf(InvariantViolationError.class);
    }
}

package io.kopra.core.coordinator;

import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import org.jspecify.annotations.Nullable;

/** A durable accept that has not moved to the stored change lists. */
final class RecentAccept {
    final String groupId;
    final int shard;
    final Ballot ballot;
    final long position;
    final RecipientSites recipients;

    /** The WAL batch, and when it was synced. */
    long sequence;

    long loggedNanos;

    /** The sites that need not hear of it from this node, besides those that the leader has skipped. */
    int exemptSites;

    /** Where the leader's report on this or a later accept arrives; null if none will. */
    @Nullable
    Replica replica;

    RecentAccept(String groupId, int shard, Ballot ballot, long position, RecipientSites recipients) {
        this.groupId = groupId;
        this.shard = shard;
        this.ballot = ballot;
        this.position = position;
        this.recipients = recipients;
    }

    /** Returns those of {@code peerSites} that must still hear of the accept. */
    int findMissingSites(int peerSites) {
        int missingSites = peerSites & ~recipients.skippedSites() & ~exemptSites;
        Activity activity = missingSites == 0 || replica == null ? null : replica.findActivity();
        if (activity == null || activity.heldAccept == null) {
            return missingSites;
        }
        int order = Ballots.compareBallots(activity.heldAccept.getBallot(), ballot);
        return order > 0 || (order == 0 && activity.heldAccept.getPosition() >= position)
                ? missingSites & ~activity.heldSites
                : missingSites;
    }

    ListedChange toListedChange() {
        return ListedChange.newBuilder()
                .setGroupId(groupId)
                .setMark(Ballots.createMark(ballot, position))
                .build();
    }

    /** The votes of one WAL batch are not listed in log order: a batch of proposals votes at the turn of its first member. */
    static ListedChange selectHigherChange(ListedChange left, ListedChange right) {
        return Ballots.selectHigherMark(left.getMark(), right.getMark()).equals(left.getMark()) ? left : right;
    }
}

package io.kopra.testkit.simulation.check;

import io.kopra.api.Shards;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.LogId;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.AttachedMaps;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Checks that no reader's cursor passes an accept that the reader lacks and has not been told of. A leader waits only
 * for the grants before a vote, so any later grant would permit a stale read, whether or not a client reads just then.
 */
final class ChangeListChecker {
    /** Tells whether a member durably holds or has marked an accept. */
    interface HeldAccepts {
        boolean isHeld(int memberId, String groupId, LogId accept);
    }

    private record AcceptId(String groupId, LogId mark) {}

    /** An accept in the grantor's WAL batch {@code sequence}, and the latest epoch of its shard at that time. */
    private record DurableAccept(AcceptId id, List<Entry> entries, long sequence, long epoch) {}

    /** The entries tell apart the accepts of a ballot that a rolled-back leader has used twice. */
    private record HolderAccept(int holderId, AcceptId id, List<Entry> entries) {}

    private record HolderGroup(int holderId, String groupId) {}

    /** The state of one process. */
    private static final class Grantor {
        final Map<AcceptId, Integer> readerSites = new HashMap<>();
        final Map<HolderGroup, LogId> listedMarks = new HashMap<>();
        final Map<Integer, List<DurableAccept>> unpassedAcceptsByHolderId = new HashMap<>();

        /** The latest map that the process has attached to a frame. It need not be durable on any member. */
        ShardMap sentMap = ShardMap.getDefaultInstance();
    }

    private final Function<String, Shard> getLatestRecord;
    private final HeldAccepts heldAccepts;
    private final Map<Integer, Grantor> grantorsByMemberId = new HashMap<>();

    /** For each synced accept, the sequence of the holder's last WAL batch with it. */
    private final Map<HolderAccept, Long> sequencesByAccept = new HashMap<>();

    /** A delayed notice may report one of these as held after a rollback has erased it. The start-up check covers that loss. */
    private final Set<HolderAccept> erasedAccepts = new HashSet<>();

    /** {@code getLatestRecord} returns the record of a group's shard. */
    ChangeListChecker(Function<String, Shard> getLatestRecord, HeldAccepts heldAccepts) {
        this.getLatestRecord = getLatestRecord;
        this.heldAccepts = heldAccepts;
    }

    /** Learns the readers of an accept that is delivered to {@code memberId}. */
    void recordDeliveredAccept(int memberId, Accept accept) {
        LogId mark = Ballots.createMark(
                accept.ballot(), accept.firstPosition() + accept.entries().size() - 1);
        getGrantor(memberId)
                .readerSites
                .merge(
                        new AcceptId(accept.groupId(), mark),
                        SiteSets.remove(accept.readerSites(), accept.ballot().getSite()) & ~accept.skippedSites(),
                        (left, right) -> left & right);
    }

    void recordDurableAccept(int memberId, long sequence, String groupId, AcceptedEntries accepted) {
        Grantor grantor = getGrantor(memberId);
        AcceptId id = new AcceptId(
                groupId,
                Ballots.createMark(accepted.getBallot(), accepted.getFirstPosition() + accepted.getEntriesCount() - 1));
        sequencesByAccept.put(new HolderAccept(memberId, id, accepted.getEntriesList()), sequence);
        Shard record = getLatestRecord.apply(groupId);
        if (ShardRecords.countVoters(record, voterId -> voterId == memberId) == 0) {
            return; // The accept is of an earlier epoch, and the member's grants do not count in this one.
        }
        for (int sites = grantor.readerSites.getOrDefault(id, 0); sites != 0; sites &= sites - 1) {
            int holderId = ShardRecords.getVoterId(record, Integer.numberOfTrailingZeros(sites));
            if (holderId != memberId) {
                grantor.unpassedAcceptsByHolderId
                        .computeIfAbsent(holderId, _ -> new ArrayList<>())
                        .add(new DurableAccept(id, accepted.getEntriesList(), sequence, record.getEpoch()));
            }
        }
    }

    /** The member's disk lacks the WAL batches after {@code lastSequence}. */
    void recordLostBatches(int memberId, long lastSequence) {
        sequencesByAccept.forEach((accept, sequence) -> {
            if (accept.holderId == memberId && sequence > lastSequence) {
                erasedAccepts.add(accept);
            }
        });
    }

    /** Must be called before {@link #checkReply} for the same {@code frame}. */
    void recordAttachedMap(Frame frame, ShardMap savedMap) {
        Grantor grantor = getGrantor(frame.getSenderMemberId());
        if (!MapBranches.descendsFrom(grantor.sentMap, savedMap)) {
            grantor.sentMap = savedMap;
        }
        grantor.sentMap =
                Objects.requireNonNullElse(AttachedMaps.findUnknownMap(frame, grantor.sentMap), grantor.sentMap);
    }

    void checkReply(Frame frame, LeaseReply reply) {
        Grantor grantor = getGrantor(frame.getSenderMemberId());
        int holderId = frame.getReceiverMemberId();
        reply.getChanges()
                .getChangesList()
                .forEach(change -> grantor.listedMarks.merge(
                        new HolderGroup(holderId, change.getGroupId()), change.getMark(), Ballots::selectHigherMark));
        List<DurableAccept> accepts = grantor.unpassedAcceptsByHolderId.getOrDefault(holderId, List.of());
        while (!accepts.isEmpty() && accepts.getFirst().sequence <= reply.getReaderCursor()) {
            DurableAccept accept = accepts.removeFirst();
            String groupId = accept.id.groupId;
            LogId mark = accept.id.mark;
            LogId listed =
                    grantor.listedMarks.getOrDefault(new HolderGroup(holderId, groupId), LogId.getDefaultInstance());
            Violation.requireTrue(
                    accept.epoch != getLatestRecord.apply(groupId).getEpoch()
                            || accept.epoch > frame.getShardMapVersion()
                            || isEitherMemberReplaced(frame, grantor.sentMap, groupId)
                            || Ballots.selectHigherMark(listed, mark).equals(listed)
                            || erasedAccepts.contains(new HolderAccept(holderId, accept.id, accept.entries))
                            || heldAccepts.isHeld(holderId, groupId, mark),
                    "change list",
                    "Member %d sends reader_cursor=%d to member %d, which lacks position %d of %s in batch %d and has"
                            + " not been told of it",
                    frame.getSenderMemberId(),
                    reply.getReaderCursor(),
                    holderId,
                    mark.getPosition(),
                    groupId,
                    accept.sequence);
        }
    }

    /**
     * Returns whether the sender or the receiver of {@code frame} is outside the shard of {@code groupId} in the frame's map
     * version. The receiver drops the frame unless it has adopted that version, and then the grant permits no read there.
     */
    private static boolean isEitherMemberReplaced(Frame frame, ShardMap sentMap, String groupId) {
        return sentMap.getVersion() == frame.getShardMapVersion()
                && !sentMap.getShards(Shards.computeShard(groupId, sentMap.getShardsCount()))
                        .getMemberIdsList()
                        .containsAll(List.of(frame.getSenderMemberId(), frame.getReceiverMemberId()));
    }

    /** The member's next process may lack accepts that it was known to hold. */
    void recordStop(int memberId) {
        grantorsByMemberId.remove(memberId);
        grantorsByMemberId.values().forEach(grantor -> grantor.unpassedAcceptsByHolderId.remove(memberId));
    }

    private Grantor getGrantor(int memberId) {
        return grantorsByMemberId.computeIfAbsent(memberId, _ -> new Grantor());
    }
}

package io.kopra.core.coordinator;

import com.google.protobuf.ByteString;
import io.kopra.core.NodeContext;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.ChangeList;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.Mark;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Ballots;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.SiteSets;
import io.kopra.core.transaction.StoredMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The accepts of this node, as each peer must hear of them.
 *
 * <p>A <i>recent</i> accept is listed only to the sites that read its group, whose leases depend on it. After the settle
 * time it is dropped for the peers that the leader reported as holding it, and moves to a stored list for each other
 * peer. So a healthy cluster lists almost nothing, and after an outage a peer's list holds just what it missed.
 */
public final class ChangeLog {
    /** A page read from the store ends after the stored list that brings it to this many changes. */
    private static final int TARGET_PAGE_CHANGES = 16_384;

    /** {@code activity} is where the leader's report arrives; null if none will. */
    private record RecentAccept(
            long sequence,
            long loggedNanos,
            String groupId,
            int shard,
            Mark accept,
            Audience audience,
            @Nullable Activity activity) {
        int getHeldSites() {
            return activity != null
                            && activity.heldAccept != null
                            && Ballots.selectHigherMark(activity.heldAccept, accept)
                                    .equals(activity.heldAccept)
                    ? activity.heldSites
                    : 0;
        }

        ListedChange toListedChange() {
            return ListedChange.newBuilder().setGroupId(groupId).setMark(accept).build();
        }
    }

    /** The stored changes after a cursor, through {@code cursor}. */
    record Page(List<ListedChange> changes, long cursor, boolean isLast) {}

    /** The sequences between which a peer's stored lists lie. */
    private static final class StoredRange {
        long trimmedSequence;
        long lastSequence;
    }

    private final NodeContext context;
    private final ArrayDeque<RecentAccept> recentAccepts = new ArrayDeque<>();
    private final Map<Integer, StoredRange> storedRanges = new TreeMap<>();
    /** A peer may have stored lists up to here from before the restart. */
    private final long recoveredSequence;

    private long settledSequence;
    private boolean isSettling;

    public ChangeLog(NodeContext context, RecoveredState recovered) {
        this.context = context;
        for (RecoveredState.LoggedAccept accept : recovered.unsettledAccepts()) {
            int shard = context.topology().computeShard(accept.groupId());
            recentAccepts.add(new RecentAccept(
                    accept.sequence(), 0, accept.groupId(), shard, accept.logEnd(), Audience.EVERY_PEER, null));
        }
        settledSequence = recentAccepts.isEmpty()
                ? recovered.lastSequence()
                : recentAccepts.element().sequence() - 1;
        recoveredSequence = settledSequence;
    }

    /** Lists an accept of the batch that has just been synced. It must be listed before it is acknowledged. */
    public void addAccept(Replica replica, Mark accept, Audience audience) {
        recentAccepts.add(new RecentAccept(
                context.batches().getSyncedSequence(),
                context.getNowNanos(),
                replica.getGroupId(),
                replica.getShard(),
                accept,
                audience,
                replica.getActivity()));
    }

    /** Lists the log of a replica that this node has copied, to all but {@code heldSites}. A crash may lose that. */
    public void addCopiedGroup(Replica replica, int heldSites) {
        Mark logEnd = replica.getLogEnd();
        Activity report = new Activity();
        report.heldAccept = logEnd;
        report.heldSites = heldSites;
        context.batches()
                .runAfterLazySync(() -> recentAccepts.add(new RecentAccept(
                        context.batches().getSyncedSequence(),
                        context.getNowNanos(),
                        replica.getGroupId(),
                        replica.getShard(),
                        logEnd,
                        new Audience(0, 0),
                        report)));
    }

    /** Returns whether everything that batches through {@code sequence} had to list is in the stored lists. */
    public boolean isSettledThrough(long sequence) {
        return getNeededSequence() > sequence;
    }

    /** Returns the first WAL batch from which recovery must rebuild the recent accepts. */
    public long getNeededSequence() {
        RecentAccept oldest = recentAccepts.peek();
        return oldest == null ? context.batches().getSyncedSequence() + 1 : oldest.sequence();
    }

    /** Returns the sequence through which every accept is stored or needs no listing. */
    long getSettledSequence() {
        return settledSequence;
    }

    long getLastSequence() {
        return recentAccepts.isEmpty()
                ? settledSequence
                : recentAccepts.getLast().sequence();
    }

    /** Settles the accepts that every peer holds or that are older than the settle time. Called once per tick. */
    public void settleAccepts() {
        long sequence = isSettling ? 0 : findSettleableSequence();
        if (sequence <= settledSequence) {
            return;
        }
        Map<Integer, Map<String, ListedChange>> changesByMember = new TreeMap<>();
        for (RecentAccept accept : recentAccepts) {
            if (accept.sequence() > sequence) {
                break;
            }
            VoterSet voters = context.topology().findVoters(accept.shard());
            for (int sites = findMissingSites(accept); voters != null && sites != 0; sites &= sites - 1) {
                changesByMember
                        .computeIfAbsent(
                                voters.getMemberId(Integer.numberOfTrailingZeros(sites)), _ -> new LinkedHashMap<>())
                        .put(accept.groupId(), accept.toListedChange());
            }
        }
        storeLists(changesByMember, sequence);
    }

    /** Returns the last batch before the first accept that a peer may still come to hold, or 0 if there is none. */
    private long findSettleableSequence() {
        long cutoffNanos = context.getNowNanos() - context.getIntervals().getSettleNanos();
        long sequence = 0;
        long previousSequence = 0;
        for (RecentAccept accept : recentAccepts) {
            if (accept.sequence() > sequence) {
                previousSequence = sequence;
                sequence = accept.sequence();
            }
            if (accept.loggedNanos() > cutoffNanos && findMissingSites(accept) != 0) {
                return previousSequence;
            }
        }
        return sequence;
    }

    private int findMissingSites(RecentAccept accept) {
        int allSites = SiteSets.of(context.topology().getSiteCount()) - 1;
        return SiteSets.remove(
                allSites & ~accept.audience().skippedSites() & ~accept.getHeldSites(), context.getSite());
    }

    private void storeLists(Map<Integer, Map<String, ListedChange>> changesByMember, long sequence) {
        changesByMember.forEach((memberId, changes) -> context.batches()
                .saveMetadata(
                        StoreKeys.createChangeListKey(memberId, sequence),
                        ChangeList.newBuilder()
                                .addAllChanges(changes.values())
                                .build()
                                .toByteString()));
        context.batches().saveSettledSequence(sequence);
        isSettling = true;
        context.batches().runAfterWrite(() -> {
            isSettling = false;
            settledSequence = sequence;
            changesByMember.keySet().forEach(memberId -> getStoredRange(memberId).lastSequence = sequence);
            while (!recentAccepts.isEmpty() && recentAccepts.element().sequence() <= sequence) {
                recentAccepts.remove();
            }
        });
    }

    /** Returns the recent accepts after {@code cursor} that the peer needs before it may use a new grant. */
    Collection<ListedChange> listRecentChanges(Peer peer, int peerIncarnation, long cursor) {
        Map<String, ListedChange> changes = new LinkedHashMap<>();
        for (RecentAccept accept : recentAccepts.reversed()) {
            if (accept.sequence() <= cursor) {
                break;
            }
            Ballot ballot = accept.accept().getBallot();
            boolean isProposer =
                    ballot.getMemberId() == peer.getMemberId() && ballot.getIncarnation() == peerIncarnation;
            if (SiteSets.contains(accept.audience().readerSites(), peer.getSite())
                    && !isProposer
                    && isMissedBy(peer, accept)) {
                changes.putIfAbsent(accept.groupId(), accept.toListedChange());
            }
        }
        return changes.values();
    }

    private boolean isMissedBy(Peer peer, RecentAccept accept) {
        VoterSet voters = context.topology().findVoters(accept.shard());
        return voters != null
                && voters.getMemberId(peer.getSite()) == peer.getMemberId()
                && SiteSets.contains(findMissingSites(accept), peer.getSite());
    }

    /** Returns whether the store may hold changes for the peer after {@code cursor}. */
    boolean hasStoredChanges(Peer peer, long cursor) {
        return cursor < getStoredRange(peer.getMemberId()).lastSequence;
    }

    /** Returns whether the peer may lack an accept that it should have had by now, and has not been told. */
    boolean hasBacklog(Peer peer, long cursor) {
        long cutoffNanos = context.getNowNanos() - context.getIntervals().getRetryNanos();
        return hasStoredChanges(peer, cursor)
                || recentAccepts.stream()
                        .takeWhile(accept -> accept.loggedNanos() < cutoffNanos)
                        .anyMatch(accept -> isMissedBy(peer, accept));
    }

    /** Reads the next page of the peer's stored changes after {@code cursor}. */
    void readStoredChanges(Peer peer, long cursor, Consumer<Page> onPage) {
        int memberId = peer.getMemberId();
        long lastSequence = getStoredRange(memberId).lastSequence;
        context.runtime().queryStore(snapshot -> readPage(snapshot, memberId, cursor, lastSequence), onPage);
    }

    private static Page readPage(StoreSnapshot snapshot, int memberId, long cursor, long lastSequence) {
        List<ListedChange> changes = new ArrayList<>();
        long[] readSequence = {cursor};
        ByteString start = StoreKeys.createChangeListKey(memberId, cursor + 1);
        ByteString end = StoreKeys.createChangeListKey(memberId, lastSequence + 1);
        snapshot.scanRange(Table.METADATA, start, end, false, (key, value) -> {
            changes.addAll(
                    StoredMessages.parseMessage(ChangeList.parser(), value).getChangesList());
            readSequence[0] = StoreKeys.parseTrailingLong(key);
            return changes.size() < TARGET_PAGE_CHANGES;
        });
        boolean isLast = changes.size() < TARGET_PAGE_CHANGES;
        return new Page(changes, isLast ? lastSequence : readSequence[0], isLast);
    }

    /** Deletes the stored lists that the member has durably processed, through {@code cursor}. */
    void trimStoredChanges(int memberId, long cursor) {
        StoredRange range = getStoredRange(memberId);
        long sequence = Math.min(cursor, range.lastSequence);
        if (sequence > range.trimmedSequence) {
            context.batches()
                    .addWrite(new StoreWrite.DeleteRange(
                            Table.METADATA,
                            StoreKeys.createChangeListKey(memberId, range.trimmedSequence + 1),
                            StoreKeys.createChangeListKey(memberId, sequence + 1)));
            range.trimmedSequence = sequence;
        }
    }

    private StoredRange getStoredRange(int memberId) {
        return storedRanges.computeIfAbsent(memberId, _ -> {
            StoredRange range = new StoredRange();
            range.lastSequence = recoveredSequence;
            return range;
        });
    }
}

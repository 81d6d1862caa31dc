package io.kopra.core.paxos;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Learn;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.StoredEntries;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Copies committed entries between voters. Any voter can serve them; no ballot is needed to learn what is chosen. */
public final class Learner {
    /** A reply ends after the entry that brings it to this size. The receiver then asks for more. */
    private static final int TARGET_REPLY_BYTES = 1 << 20;

    /** Replies double up to this size, which is more than a leader proposes for one group in a round trip. */
    private static final int MAX_REPLY_BYTES = 12 << 20;

    /** Bounds the objects of a reply, and its time on the event loop. */
    private static final int MAX_REPLY_ENTRIES = 16_384;

    /** Thousands of background fetches are in flight at once, so their replies are smaller. */
    private static final int TARGET_BACKGROUND_REPLY_BYTES = 64 << 10;

    /** So few missed entries cost little more than the write that needs them, and are not paced. */
    static final int MAX_UNPACED_ENTRIES = 16;

    /** A learned put is written to the WAL, to the retained entries and to the rows. */
    static final int DISK_BYTES_PER_LEARNED_BYTE = 3;

    /** A replica that has refused needed entries tries again after this many lease durations. */
    private static final int REFUSAL_LEASES = 2;

    private record ReplyKey(String groupId, long afterPosition) {}

    private final NodeRuntime runtime;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;
    private final Retention retention;
    private final LongPredicate pacer;
    private final Predicate<Entry> isDeleteOnly;
    private final MissedLogScanner missedLogs;
    private final LostRowsDetector lostRows;

    /** The replies that a full disk has taken, and that the storage's spare bytes do not reflect yet. */
    private long unwrittenBytes;

    /** {@code pacer} decides whether a fetch of so many entries may start, if no request depends on it. */
    public Learner(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaLog replicaLog,
            Retention retention,
            LongPredicate pacer,
            Predicate<Entry> isDeleteOnly) {
        this.isDeleteOnly = isDeleteOnly;
        this.pacer = pacer;
        this.runtime = runtime;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicaLog = replicaLog;
        this.retention = retention;
        lostRows = new LostRowsDetector(runtime, groupMessenger.localVoter().topology());
        missedLogs = new MissedLogScanner(runtime, groupMessenger.localVoter(), this::sendFetch);
    }

    /** Asks {@code site} for the entries after the commit position, unless a recent request is still unanswered. */
    public void fetchEntries(Replica replica, int site) {
        if (tryStartFetch(replica)) {
            sendFetch(replica, site, Fetch.newBuilder());
        }
    }

    /**
     * Returns whether a fetch up to the replica's mark may start now, although no request depends on it. After an outage
     * the busiest groups lack the most entries, and all of them are used within seconds (journal/catch-up.md).
     */
    public boolean tryAdmitOptionalFetch(Replica replica) {
        VoterSet voters = groupMessenger.localVoter().findVoters(replica);
        if (voters == null || voters.isOnStandby(replica.getShard())) {
            return false; // The log stream has the entries at a lower cost.
        }
        long entryCount = replica.getHighestKnownAccept().getPosition() - replica.getCommitPosition();
        return !runtime.isDiskFull()
                && runtime.getNowNanos() >= replica.getActivity().nextFetchNanos
                && (entryCount <= MAX_UNPACED_ENTRIES || pacer.test(entryCount));
    }

    /** Returns whether {@code entries} store no user data, so that a voter with a full disk takes them. */
    boolean areDeleteOnly(List<Entry> entries) {
        return entries.stream().allMatch(isDeleteOnly);
    }

    /** Fetches a delete that is beyond a gap once it has had time to commit, ahead of the other marked groups. */
    void scheduleDeleteFetch(Replica replica, int site) {
        missedLogs.recordDelete(replica);
        if (replica.hasRows() && tryStartFetch(replica)) {
            replica.addPin();
            runtime.timers().scheduleAfter(runtime.intervals().getRetryNanos(), () -> {
                replica.removePin();
                if (replica.getMark() != null && groupMessenger.localVoter().findVoters(replica) != null) {
                    sendFetch(replica, site, Fetch.newBuilder().setIsBackground(true));
                }
            });
        }
    }

    /** Returns whether a request for the group may be sent now, and if so holds back others for the retry time. */
    public boolean tryStartFetch(Replica replica) {
        Activity activity = replica.getActivity();
        long nowNanos = runtime.getNowNanos();
        if (nowNanos < activity.nextFetchNanos) {
            return false;
        }
        activity.nextFetchNanos = nowNanos + runtime.intervals().getRetryNanos();
        return true;
    }

    /** Adds the replica's state to {@code fetch}, and sends it. It keeps a commit position above the replica's. */
    public void sendFetch(Replica replica, int site, Fetch.Builder fetch) {
        fetch.setCommitPosition(Math.max(fetch.getCommitPosition(), replica.getCommitPosition()))
                .setLogEnd(replica.getLogEnd())
                .setPromisedBallot(replica.getPromisedBallot());
        runtime.countEvent(EventCounts.Event.FETCHES);
        groupMessenger.sendMessage(
                replica,
                site,
                fetch.getIsBackground(),
                replica.createMessage().setFetch(fetch).build());
    }

    /**
     * Sends {@code site} the committed entries after {@code afterPosition} that are still retained. If they reach the
     * commit position, calls {@code onComplete} with the lane that they took. A reply from the store may wait or be dropped.
     */
    public void sendCommittedEntries(
            Replica replica, int site, long afterPosition, boolean isBackground, Consumer<Lane> onComplete) {
        sendCommittedEntries(
                replica,
                site,
                Fetch.newBuilder()
                        .setCommitPosition(afterPosition)
                        .setIsBackground(isBackground)
                        .build(),
                onComplete);
    }

    /** Like the method above, in answer to {@code fetch}. */
    public void sendCommittedEntries(Replica replica, int site, Fetch fetch, Consumer<Lane> onComplete) {
        Learn.Builder learn = createLearn(replica, fetch);
        if (learn.getFirstPosition() >= replica.getFirstHeapPosition()) {
            finishLearn(replica, site, learn, getTargetBytes(fetch), onComplete);
            return;
        }
        // Entries that reach the store while the reply waits are left to the next one, which reserves memory for them.
        long lastStoredPosition = replica.getFirstHeapPosition() - 1;
        boolean isLarge = replica.getStoredEntries().mayHaveLargeEntry(learn.getFirstPosition(), lastStoredPosition);
        groupMessenger.queueReply(
                groupMessenger
                        .messenger()
                        .getReplyQueues()
                        .selectQueue(fetch.getIsBackground(), isLarge || getTargetBytes(fetch) > TARGET_REPLY_BYTES),
                replica,
                site,
                new ReplyKey(replica.getGroupId(), fetch.getCommitPosition()),
                getTargetBytes(fetch) + (isLarge ? ReplyQueue.LARGE_ITEM_BYTES : Limits.MAX_VALUE_BYTES),
                1,
                permit -> sendStoredEntries(replica, site, fetch, lastStoredPosition, permit, onComplete));
    }

    private static Learn.Builder createLearn(Replica replica, Fetch fetch) {
        return Learn.newBuilder()
                .setFirstPosition(Math.max(fetch.getCommitPosition(), replica.getStablePosition()) + 1)
                .setIsBackground(fetch.getIsBackground());
    }

    private void sendStoredEntries(
            Replica replica,
            int site,
            Fetch fetch,
            long lastStoredPosition,
            ReplyQueue.Permit permit,
            Consumer<Lane> onComplete) {
        Learn.Builder learn = createLearn(replica, fetch);
        ByteString groupKey = replica.getGroupKey();
        StoredEntries storedEntries = replica.getStoredEntries();
        long firstPosition = learn.getFirstPosition();
        long lastPosition = Longs.min(
                lastStoredPosition, replica.getFirstHeapPosition() - 1, firstPosition + MAX_REPLY_ENTRIES - 1);
        int maxBytes = getTargetBytes(fetch);
        replica.addPin();
        runtime.queryStore(
                snapshot -> storedEntries.loadEntries(snapshot, groupKey, firstPosition, lastPosition, maxBytes),
                entries -> {
                    replica.removePin();
                    finishLearn(replica, site, learn.addAllEntries(entries), maxBytes, onComplete);
                    permit.finishReply(Accepts.countBytes(entries));
                });
    }

    private void finishLearn(Replica replica, int site, Learn.Builder learn, int maxBytes, Consumer<Lane> onComplete) {
        long nextPosition = learn.getFirstPosition() + learn.getEntriesCount();
        long byteCount = learn.getEntriesList().stream()
                .mapToLong(Entry::getSerializedSize)
                .sum();
        while (nextPosition >= replica.getFirstHeapPosition()
                && nextPosition <= replica.getCommitPosition()
                && byteCount < maxBytes
                && learn.getEntriesCount() < MAX_REPLY_ENTRIES) {
            Entry entry = replica.getEntry(nextPosition++);
            learn.addEntries(entry);
            byteCount += entry.getSerializedSize();
        }
        learn.setCommitPosition(replica.getCommitPosition())
                .setStablePosition(replica.getStablePosition())
                .setPromisedBallot(replica.getPromisedBallot());
        if (nextPosition <= replica.getCommitPosition()) {
            learn.setLogEnd(replica.getLogEnd());
        }
        if (learn.getFirstPosition() > 1) {
            learn.setState(replica.getState());
        }
        Lane lane = groupMessenger.sendMessage(
                replica,
                site,
                learn.getIsBackground(),
                replica.createMessage().setLearn(learn).build());
        if (nextPosition > replica.getCommitPosition()) {
            onComplete.accept(lane);
        }
    }

    private static int getTargetBytes(Fetch fetch) {
        return fetch.getIsBackground()
                ? TARGET_BACKGROUND_REPLY_BYTES
                : Math.clamp(2L * fetch.getPreviousReplyBytes(), TARGET_REPLY_BYTES, MAX_REPLY_BYTES);
    }

    public LostRowsDetector getLostRowsDetector() {
        return lostRows;
    }

    /** Asks the other live full sites, after the replica has refused a skip from {@code site}, which has no rows. */
    private void fetchFromRowSites(Replica replica, VoterSet voters, int site, Learn learn) {
        if (SiteSets.countSites(voters.getLiveSites()) == voters.getSiteCount()) {
            lostRows.recordFailure(replica, learn.getStablePosition());
        }
        if (runtime.getNowNanos() < replica.getActivity().nextFetchRepeatNanos) {
            return;
        }
        replica.getActivity().nextFetchRepeatNanos =
                runtime.getNowNanos() + runtime.intervals().getRetryNanos();
        int rowSites = Placements.getRowSites(learn.getState().getPlacement()) & voters.getLiveSites();
        for (int rowSite = 0; rowSite < voters.getSiteCount(); rowSite++) {
            if (SiteSets.contains(rowSites, rowSite)
                    && rowSite != site
                    && rowSite != groupMessenger.localVoter().getSite()) {
                sendFetch(replica, rowSite, Fetch.newBuilder().setIsBackground(learn.getIsBackground()));
            }
        }
    }

    /** A replica drops its rows only for a sender with later ones. After a loss of disks, they may be the last. */
    public void handleLearn(Replica replica, VoterSet voters, int site, boolean senderHasRows, Learn learn) {
        if (replica.hasRows()
                && replica.getCommitPosition() > 0
                && learn.getFirstPosition() - 1 > replica.getCommitPosition()
                && !senderHasRows) {
            fetchFromRowSites(replica, voters, site, learn);
            return;
        }
        int sourceSite = replica.findRowSourceSite(voters.getWritableSites(false));
        if (sourceSite >= 0 && sourceSite != site && learn.getFirstPosition() - 1 > replica.getCommitPosition()) {
            sendFetch(replica, sourceSite, Fetch.newBuilder().setIsBackground(learn.getIsBackground()));
            return;
        }
        if (!runtime.isDiskFull()) {
            applyLearn(replica, site, learn);
            return;
        }
        long replyBytes = learn.getSerializedSize();
        long lastPutPosition = learn.getIsBackground() ? missedLogs.getTargetPosition(replica) : Long.MAX_VALUE;
        long spareBytes = runtime.environment().storage().getSpareBytes();
        boolean hasSpace = DISK_BYTES_PER_LEARNED_BYTE * (unwrittenBytes + replyBytes) <= spareBytes;
        long previousPosition = replica.getCommitPosition();
        applyLearn(replica, site, limitToDeletes(learn, Math.max(previousPosition, hasSpace ? lastPutPosition : 0)));
        if (replica.getCommitPosition() > previousPosition) {
            unwrittenBytes += replyBytes;
            batches.runAfterWrite(() -> unwrittenBytes -= replyBytes);
        } else if (!learn.getIsBackground()
                && learn.getCommitPosition() > previousPosition
                && DISK_BYTES_PER_LEARNED_BYTE * replyBytes > spareBytes) {
            Activity activity = replica.getActivity();
            activity.refusalCommitPosition = previousPosition;
            activity.refusalEndNanos =
                    runtime.getNowNanos() + REFUSAL_LEASES * runtime.intervals().leaseNanos();
        }
        if (learn.getIsBackground()) {
            missedLogs.handleLearn(replica, site, learn);
        }
    }

    /** Ends {@code learn} before its first entry after {@code lastExemptPosition} that stores user data. */
    private Learn limitToDeletes(Learn learn, long lastExemptPosition) {
        for (int index = 0; index < learn.getEntriesCount(); index++) {
            long position = learn.getFirstPosition() + index;
            if (position > lastExemptPosition && !isDeleteOnly.test(learn.getEntries(index))) {
                return learn.toBuilder()
                        .clearEntries()
                        .addAllEntries(learn.getEntriesList().subList(0, index))
                        .setCommitPosition(position - 1)
                        .build();
            }
        }
        return learn;
    }

    /**
     * Repeats a fetch whose reply a backlog has dropped, once that backlog is written, since a vote or a read may wait for it.
     * One repeat in each retry interval bounds the traffic to a store that stays behind.
     */
    private void repeatFetchAfterWrite(Replica replica, int site) {
        if (runtime.getNowNanos() < replica.getActivity().nextFetchRepeatNanos) {
            return;
        }
        replica.getActivity().nextFetchRepeatNanos = Long.MAX_VALUE;
        long commitPosition = replica.getCommitPosition();
        replica.addPin();
        batches.runAfterWrite(() -> {
            replica.removePin();
            replica.getActivity().nextFetchRepeatNanos =
                    runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            if (replica.getCommitPosition() == commitPosition && !batches.isBacklogged()) {
                sendFetch(replica, site, Fetch.newBuilder());
            }
        });
    }

    private void applyLearn(Replica replica, int site, Learn learn) {
        long commitPosition = replica.getCommitPosition();
        long lastSkipped = learn.getFirstPosition() - 1;
        if (lastSkipped + learn.getEntriesCount() <= commitPosition) {
            return;
        }
        if (batches.isBacklogged()) {
            if (!learn.getIsBackground()) {
                repeatFetchAfterWrite(replica, site);
            }
            return;
        }
        // The reply to a request from before a restart may start after entries that this replica has since lost.
        if (lastSkipped > Math.max(commitPosition, learn.getStablePosition())) {
            return;
        }
        // The sender's promise is at least the ballot that chose these entries. It deposes a leader that missed them.
        GroupRecord.Builder record = GroupRecord.newBuilder().setPromisedBallot(learn.getPromisedBallot());
        if (lastSkipped > commitPosition) {
            record.setDropsRows(replica.hasRows() && commitPosition > 0)
                    .setSkip(Skip.newBuilder().setPosition(lastSkipped).setState(learn.getState()));
        }
        int knownCount = (int) Math.max(0, commitPosition - lastSkipped);
        record.addAllLearnedEntries(learn.getEntriesList().subList(knownCount, learn.getEntriesCount()));
        if (record.hasSkip()) {
            if (!replicaLog.admitSkip(replica, record.build())) {
                return;
            }
            runtime.countEvent(EventCounts.Event.SKIPS);
            lostRows.clearFailures(replica);
        }
        runtime.events().countEvents(EventCounts.Event.LEARNED_ENTRIES, record.getLearnedEntriesCount());
        replicaLog.logRecord(replica, record);
        retention.logProgress(replica, 0, learn.getStablePosition());
        if (replica.getCommitPosition() < learn.getCommitPosition()) {
            // The mark that began this repair may have been for the first of the missed entries only.
            replicaLog.logMarkIfBehind(replica, learn.getLogEnd());
            sendFetch(
                    replica,
                    site,
                    Fetch.newBuilder()
                            .setIsBackground(learn.getIsBackground())
                            .setPreviousReplyBytes(learn.getSerializedSize()));
            if (!learn.getIsBackground()) {
                replica.getActivity().nextFetchNanos =
                        runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            }
        } else {
            replica.getActivity().nextFetchNanos = 0;
            retention.reportCatchUp(replica, site);
            if (batches.isBacklogged() && !learn.getIsBackground() && replica.getMark() != null) {
                // This reply has filled the backlog, so the Accept that follows it will be dropped.
                repeatFetchAfterWrite(replica, site);
            }
        }
    }
}

package io.kopra.core.catchup;

import io.kopra.api.HistoryIds;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.GroupLog;
import io.kopra.core.proto.GroupPositions;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Applies a page of a {@link LogStream}, and retires its entries at every voter. It asks the other full replicas for their
 * positions first, so that the entries are stable as soon as they are durable here, and never reach this node's store.
 */
public final class LogPageApplier {
    /** A group of a page, and the reports of its other row sites. */
    private static final class PendingLog {
        final GroupLog log;
        int unreportedSites;
        long lowestAppliedPosition = Long.MAX_VALUE;

        PendingLog(GroupLog log) {
            this.log = log;
            unreportedSites = log.getRowSites();
        }

        void recordAppliedPosition(int site, long position) {
            if (SiteSets.contains(unreportedSites, site)) {
                unreportedSites = SiteSets.remove(unreportedSites, site);
                lowestAppliedPosition = Math.min(lowestAppliedPosition, position);
            }
        }

        /** The row sites of any placement are at least a majority. */
        long getStablePosition() {
            return unreportedSites == 0 ? lowestAppliedPosition : 0;
        }

        /** {@code position} is not before the log. */
        long findHistoryId(long position) {
            long index = position - log.getFirstPosition();
            return index < log.getEntriesCount()
                    ? HistoryChain.getHistoryId(
                            position, log.getEntries((int) index).getState())
                    : HistoryIds.NONE;
        }
    }

    private record AppliedLog(PendingLog pending, Replica replica) {}

    private static final class PendingPage {
        final ShardSlice slice;
        final List<PendingLog> logs;
        final Runnable onFinished;
        final List<AppliedLog> appliedLogs = new ArrayList<>();
        int unansweredCount;

        PendingPage(ShardSlice slice, List<GroupLog> logs, Runnable onFinished) {
            this.slice = slice;
            this.logs = logs.stream().map(PendingLog::new).toList();
            this.onFinished = onFinished;
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final EntryRetirer entryRetirer;
    private final CatchUpQueries queries;

    public LogPageApplier(
            NodeRuntime runtime,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            EntryRetirer entryRetirer,
            CatchUpQueries queries) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.entryRetirer = entryRetirer;
        this.queries = queries;
    }

    /**
     * Applies the {@code logs} that {@code sourceSite} has sent.
     *
     * @param onDelay gets the time of each query beyond its round trip
     * @param onFinished runs once the entries are durable
     */
    void applyLogs(ShardSlice slice, int sourceSite, List<GroupLog> logs, LongConsumer onDelay, Runnable onFinished) {
        if (logs.isEmpty()) {
            onFinished.run();
            return;
        }
        PendingPage page = new PendingPage(slice, logs, onFinished);
        page.logs.forEach(pending -> pending.recordAppliedPosition(sourceSite, pending.log.getAppliedPosition()));
        slice.listAvailablePeers().forEach(peer -> queryAppliedPositions(page, peer, onDelay));
        loadReplicasIfAnswered(page);
    }

    private void queryAppliedPositions(PendingPage page, Peer peer, LongConsumer onDelay) {
        List<PendingLog> queried = page.logs.stream()
                .filter(pending -> SiteSets.contains(pending.unreportedSites, peer.getSite()))
                .toList();
        if (queried.isEmpty()) {
            return;
        }
        GroupPositions.Builder query = GroupPositions.newBuilder();
        queried.forEach(pending -> query.addGroupIds(pending.log.getGroupId()));
        page.unansweredCount++;
        long expectedNanos = runtime.getNowNanos() + peer.getRoundTripMicros() * 1000L;
        queries.sendQuery(peer, page.slice.createQuery().setAppliedQuery(query), reply -> {
            for (int index = 0; reply != null && index < queried.size(); index++) {
                queried.get(index)
                        .recordAppliedPosition(
                                peer.getSite(), reply.getAppliedReply().getPositions(index));
            }
            onDelay.accept(runtime.getNowNanos() - expectedNanos);
            page.unansweredCount--;
            loadReplicasIfAnswered(page);
        });
    }

    private void loadReplicasIfAnswered(PendingPage page) {
        if (page.unansweredCount > 0) {
            return;
        }
        for (PendingLog pending : page.logs) {
            replicas.withReplica(pending.log.getGroupId(), replica -> {
                if (replica.conflictsWithEntries(pending.log.getFirstPosition(), pending.log.getEntriesList())) {
                    pending.lowestAppliedPosition = 0;
                    replicaLog.reportForkSuspicion(replica);
                } else if (isInEpoch(replica, page.slice)) {
                    learnEntries(replica, pending.log);
                }
                replica.addPin();
                page.appliedLogs.add(new AppliedLog(pending, replica));
                if (page.appliedLogs.size() == page.logs.size()) {
                    retireEntriesAfterSync(page);
                }
            });
        }
    }

    /** A replica that lacks its rows, or entries before the log, is left to the repair of single groups. */
    private void learnEntries(Replica replica, GroupLog log) {
        long knownCount = replica.getCommitPosition() + 1 - log.getFirstPosition();
        if (knownCount < 0 || knownCount >= log.getEntriesCount() || !replica.hasRows()) {
            return;
        }
        boolean isComplete = log.getFirstPosition() + log.getEntriesCount() > log.getCommitPosition();
        runtime.events().countEvents(EventCounts.Event.STREAMED_GROUPS, isComplete ? 1 : 0);
        runtime.events().countEvents(EventCounts.Event.MARKED_GROUPS, isComplete && replica.getMark() == null ? 1 : 0);
        runtime.events().countEvents(EventCounts.Event.LEARNED_ENTRIES, log.getEntriesCount() - knownCount);
        // The sender's promise is at least the ballot that chose these entries. It deposes a leader that missed them.
        replicaLog.logRecord(
                replica,
                GroupRecord.newBuilder()
                        .setPromisedBallot(log.getPromisedBallot())
                        .addAllLearnedEntries(log.getEntriesList().subList((int) knownCount, log.getEntriesCount())));
    }

    /** This node's own positions count only once they are durable, so they are read before the sync. */
    private void retireEntriesAfterSync(PendingPage page) {
        int site = localVoter.getSite();
        for (AppliedLog applied : page.appliedLogs) {
            Replica replica = applied.replica();
            if (replica.hasRows() && Placements.isRowSite(replica.getPlacement(), site)) {
                applied.pending().recordAppliedPosition(site, replica.getCommitPosition());
            }
        }
        batches.runAfterSync(() -> retireEntries(page));
    }

    private void retireEntries(PendingPage page) {
        GroupPositions.Builder notice = GroupPositions.newBuilder();
        for (AppliedLog applied : page.appliedLogs) {
            Replica replica = applied.replica();
            replica.removePin();
            long stablePosition = applied.pending().getStablePosition();
            if (stablePosition >= applied.pending().log.getFirstPosition() && isInEpoch(replica, page.slice)) {
                long historyId = applied.pending().findHistoryId(stablePosition);
                entryRetirer.retireEntries(replica, stablePosition, historyId);
                notice.addGroupIds(replica.getGroupId()).addPositions(stablePosition);
                if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
                    notice.addHistoryIds(historyId);
                }
            }
        }
        if (notice.getGroupIdsCount() > 0) {
            CatchUpMessage message =
                    CatchUpMessage.newBuilder().setStableNotice(notice).build();
            page.slice.listAvailablePeers().forEach(peer -> queries.sendMessage(peer, message));
        }
        page.onFinished.run();
    }

    /** The reports of an earlier epoch may be from a member that has been replaced. */
    private boolean isInEpoch(Replica replica, ShardSlice slice) {
        VoterSet voters = localVoter.findVoters(replica);
        return voters != null && voters.getEpoch() == slice.voters().getEpoch();
    }
}

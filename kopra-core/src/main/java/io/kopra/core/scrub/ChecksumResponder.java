package io.kopra.core.scrub;

import io.kopra.api.proto.Row;
import io.kopra.core.fork.RejectedRows;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.ScrubMessage;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.RowScan;
import io.kopra.core.runtime.NodeRuntime;
import java.util.LinkedHashSet;
import java.util.List;

/** A voter's side of a comparison: it computes the checksum of its rows when they are at the queried position. */
public final class ChecksumResponder {
    private static final int MAX_WAIT_LEASES = 2;
    private static final int MAX_REMEMBERED_ANSWERS = 1024;

    private record Query(int site, long position, long deadlineNanos) {}

    private record Answer(String groupId, long position) {}

    private final NodeRuntime runtime;
    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final Learner learner;
    private final RejectedRows rejectedRows;
    private final ActiveGroups<Query> waitingQueries = new ActiveGroups<>();

    /** A rejection counts once, and only for a checksum from this process, so a late one cannot discard repaired rows. */
    private final LinkedHashSet<Answer> answers = new LinkedHashSet<>();

    public ChecksumResponder(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            Learner learner,
            RejectedRows rejectedRows) {
        this.runtime = runtime;
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.learner = learner;
        this.rejectedRows = rejectedRows;
        replicaLog.addCommitListener((replica, _) -> {
            Query query = waitingQueries.findState(replica);
            if (query != null && replica.getCommitPosition() >= query.position()) {
                answerQuery(replica, query);
            }
        });
    }

    /** {@code isRowSite} is whether the asker's placement has rows at this site. After a fork, this one's may not. */
    void handleQuery(Replica replica, int site, long position, boolean isRowSite) {
        Query query = new Query(
                site,
                position,
                runtime.getNowNanos() + MAX_WAIT_LEASES * runtime.intervals().leaseNanos());
        boolean shouldCatchUp = isRowSite ? !replica.needsRows() : replica.hasRows() && replica.getCommitPosition() > 0;
        if (shouldCatchUp && replica.getCommitPosition() < position) {
            waitingQueries.putState(replica, query);
        } else {
            answerQuery(replica, query);
        }
    }

    private void answerQuery(Replica replica, Query query) {
        // Another site's query may still wait, and its comparison would block the group's next one until its timeout.
        if (query.equals(waitingQueries.findState(replica))) {
            waitingQueries.removeState(replica);
        }
        ScrubMessage.Builder reply = ScrubMessage.newBuilder().setPosition(query.position());
        if (!replica.hasRows() || replica.getCommitPosition() != query.position()) {
            sendReply(replica, query, reply.setRefusal(true));
            return;
        }
        answers.add(new Answer(replica.getGroupId(), query.position()));
        if (answers.size() > MAX_REMEMBERED_ANSWERS) {
            answers.removeFirst();
        }
        reply.setState(replica.getState());
        new ChecksumScan(replica, query, reply).readNextPage();
    }

    /** Computes the checksum of a replica's rows, and reports its progress at most once in each lease duration. */
    private final class ChecksumScan {
        private final Replica replica;
        private final Query query;
        private final ScrubMessage.Builder reply;
        private final RowScan scan;
        private long digest;
        private long reportedNanos = runtime.getNowNanos();

        ChecksumScan(Replica replica, Query query, ScrubMessage.Builder reply) {
            this.replica = replica;
            this.query = query;
            this.reply = reply;
            scan = new RowScan(runtime.environment().workers(), replicas.openRowView(replica));
        }

        void readNextPage() {
            scan.readPage(this::addRows, this::finishPage);
        }

        private long addRows(List<Row> rows) {
            rows.forEach(row -> digest += io.kopra.core.replica.RowDigests.hashRow(row.getKey(), row.getValue()));
            return digest;
        }

        private void finishPage(long checksumValue) {
            if (!scan.hasNextPage()) {
                scan.close();
                if (Boolean.getBoolean("logsDigests")) {
                    System.out.println("DIGEST matches=" + (checksumValue == reply.getState().getRowDigest()));
                }
                sendReply(replica, query, reply.setChecksum(checksumValue));
                return;
            }
            if (runtime.getNowNanos() - reportedNanos >= runtime.intervals().leaseNanos()) {
                reportedNanos = runtime.getNowNanos();
                sendReply(
                        replica,
                        query,
                        ScrubMessage.newBuilder().setPosition(query.position()).setProgress(true));
            }
            readNextPage();
        }
    }

    private void sendReply(Replica replica, Query query, ScrubMessage.Builder reply) {
        groupMessenger.sendLazily(
                replica,
                SiteSets.of(query.site()),
                replica.createMessage().setScrub(reply).build());
    }

    /** The background repair copies the rows again, if this is a row site of the kept placement. */
    void handleRejection(Replica replica, ScrubMessage rejection) {
        if (!answers.remove(new Answer(replica.getGroupId(), rejection.getPosition())) || !replica.hasRows()) {
            return;
        }
        // Any other checksum is of the rejected rows too.
        answers.removeIf(answer -> answer.groupId().equals(replica.getGroupId()));
        if (isLogEndCommittedAt(replica, rejection.getPosition())) {
            rejectedRows.rejectRows(replica, rejection.getState());
        } else if ((Placements.getRowSites(replica.getLatestPlacement()) & rejection.getKeptSites()) != 0) {
            // Otherwise a later entry demotes every kept site, and these rows may become the last copy.
            rejectedRows.rejectRows(replica, replica.getState());
        }
    }

    /** Takes the kept placement. A replica that copies rows is left alone, since it gets the state with them. */
    void handleCorrection(Replica replica, ScrubMessage correction) {
        if (isLogEndCommittedAt(replica, correction.getPosition())
                && !replica.getPlacement().equals(correction.getState().getPlacement())
                && !replica.needsRows()
                && !replica.mayHaveUnneededRows()
                && !replica.hasRejectedRows()
                && (!replica.hasRows() || answers.remove(new Answer(replica.getGroupId(), correction.getPosition())))) {
            replaceState(replica, correction.getState());
        }
    }

    private static boolean isLogEndCommittedAt(Replica replica, long position) {
        return replica.getCommitPosition() == position && !replica.hasTail();
    }

    /** An installed state marks the rows as complete. Both records are in one WAL batch, so no restart separates them. */
    private void replaceState(Replica replica, GroupState state) {
        boolean keepsRows = replica.hasRows();
        replicaLog.logRecord(replica, GroupRecord.newBuilder().setInstalledState(state));
        if (!keepsRows) {
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
    }

    void expireQueries() {
        waitingQueries.visitStates((replica, query) -> {
            if (runtime.getNowNanos() >= query.deadlineNanos()) {
                answerQuery(replica, query);
            } else if (query.deadlineNanos() - runtime.getNowNanos()
                            < runtime.intervals().leaseNanos()
                    && learner.tryAdmitOptionalFetch(replica)) {
                // After a fork, the shorter log may have the higher ballot, so that no leader sends it the rest.
                learner.fetchEntries(replica, query.site());
            }
        });
    }
}

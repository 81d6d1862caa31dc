package io.kopra.core.scrub;

import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.ScrubMessage;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.RowView;
import io.kopra.core.runtime.NodeRuntime;
import java.util.LinkedHashSet;

/** A full replica's side of a comparison: it computes the checksum of its rows when they are at the queried position. */
final class ChecksumResponder {
    private static final int MAX_WAIT_LEASES = 2;
    private static final int MAX_REMEMBERED_ANSWERS = 1024;

    private record Query(int site, long position, long deadlineNanos) {}

    private record Answer(String groupId, long position) {}

    private final NodeRuntime runtime;
    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final Learner learner;
    private final ActiveGroups<Query> waitingQueries = new ActiveGroups<>();

    /** A rejection counts once, and only for a checksum from this process, so a late one cannot discard repaired rows. */
    private final LinkedHashSet<Answer> answers = new LinkedHashSet<>();

    ChecksumResponder(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            Learner learner) {
        this.runtime = runtime;
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.learner = learner;
        replicaLog.addCommitListener((replica, _) -> {
            Query query = waitingQueries.findState(replica);
            if (query != null && replica.getCommitPosition() >= query.position()) {
                answerQuery(replica, query);
            }
        });
    }

    void handleQuery(Replica replica, int site, long position) {
        Query query = new Query(
                site,
                position,
                runtime.getNowNanos() + MAX_WAIT_LEASES * runtime.intervals().leaseNanos());
        if (replica.hasRows() && replica.getCommitPosition() < position) {
            waitingQueries.putState(replica, query);
        } else {
            answerQuery(replica, query);
        }
    }

    private void answerQuery(Replica replica, Query query) {
        waitingQueries.removeState(replica);
        ScrubMessage.Builder reply = ScrubMessage.newBuilder().setPosition(query.position());
        if (!replica.hasRows() || replica.getCommitPosition() != query.position()) {
            sendReply(replica, query, reply.setRefusal(true));
            return;
        }
        answers.add(new Answer(replica.getGroupId(), query.position()));
        if (answers.size() > MAX_REMEMBERED_ANSWERS) {
            answers.removeFirst();
        }
        replicas.queryRows(
                replica, RowView::computeChecksum, checksum -> sendReply(replica, query, reply.setChecksum(checksum)));
    }

    private void sendReply(Replica replica, Query query, ScrubMessage.Builder reply) {
        groupMessenger.sendLazily(
                replica,
                SiteSets.of(query.site()),
                replica.createMessage().setScrub(reply).build());
    }

    /** Discards the rows. The background repair then copies them from another full replica. */
    void handleRejection(Replica replica, long position) {
        if (answers.remove(new Answer(replica.getGroupId(), position)) && replica.hasRows()) {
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

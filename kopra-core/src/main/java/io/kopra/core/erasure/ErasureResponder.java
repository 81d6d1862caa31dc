package io.kopra.core.erasure;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.paxos.Retention;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;

/**
 * A voter's side of an {@link ErasureBarrier}. It answers a query once it durably holds no entry through the queried
 * position, and no row from before it. A witness skips to that position, so a delayed accept cannot store an old value.
 */
public final class ErasureResponder {
    private record Query(Replica replica, int site, long position, long deadlineNanos) {}

    private final NodeRuntime runtime;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final Learner learner;
    private final Retention retention;

    /** Each pins its replica, and expires when its sender repeats it. */
    private final List<Query> waitingQueries = new ArrayList<>();

    public ErasureResponder(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            Learner learner,
            Retention retention) {
        this.runtime = runtime;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.learner = learner;
        this.retention = retention;
    }

    /** {@code position} is stable at {@code site}. */
    public void handleQuery(Replica replica, VoterSet voters, int site, long position) {
        Query query = new Query(
                replica,
                site,
                position,
                runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos());
        if (tryAnswerQuery(query)) {
            return;
        }
        replica.addPin();
        waitingQueries.add(query);
        // A marked replica, or one on standby, catches up at the pace of the background repair.
        if (replica.getCommitPosition() < position
                && replica.getMark() == null
                && !voters.isOnStandby(replica.getShard())
                && learner.tryStartFetch(replica)) {
            learner.sendFetch(replica, site, Fetch.newBuilder().setIsBackground(true));
        }
    }

    public void runTick() {
        List<Query> queries = List.copyOf(waitingQueries);
        waitingQueries.clear();
        for (Query query : queries) {
            if (groupMessenger.localVoter().findVoters(query.replica()) == null
                    || tryAnswerQuery(query)
                    || runtime.getNowNanos() >= query.deadlineNanos()) {
                query.replica().removePin();
            } else {
                waitingQueries.add(query);
            }
        }
    }

    private boolean tryAnswerQuery(Query query) {
        Replica replica = query.replica();
        // The chunks of an unfinished snapshot may be from before the position.
        if (replica.getCommitPosition() < query.position() || replica.needsRows() || replica.mayHaveUnneededRows()) {
            return false;
        }
        retention.logProgress(replica, 0, query.position());
        GroupMessage reply =
                replica.createMessage().setErasureReply(query.position()).build();
        batches.runAfterLazySync(() -> groupMessenger.sendLazily(replica, SiteSets.of(query.site()), reply));
        return true;
    }
}

package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.NodeContext;
import io.kopra.core.environment.Workers;
import io.kopra.core.paxos.ActiveGroups;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.PendingCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of groups with many unwritten effects. A read must decode those effects, so such a group has one job at
 * a time, which answers all waiting reads and passes its overlay on to the next (journal/contention.md).
 */
final class ReadBatcher {
    /** Up to these limits, a read decodes the effects itself, in parallel with other reads. */
    private static final int MAX_UNSHARED_EFFECTS = 32;

    private static final int MAX_UNSHARED_BYTES = 64 << 10;

    /** Bounds the results that one job holds. */
    private static final int MAX_READS_PER_JOB = 64;

    /** Starts a read at the replica's commit position. */
    interface ReadStarter {
        /** Returns the part that runs on a worker, or null if {@code call} has been answered or passed on. */
        ReadService.@Nullable RowQuery startRead(Replica replica, PendingCall call);
    }

    private static final class Batch {
        final ArrayDeque<PendingCall> waitingCalls = new ArrayDeque<>();
        RowOverlay overlay = new RowOverlay(new ArrayList<>());
        /** The replica's count of applied effects when {@link #overlay} was last extended. */
        long appliedEffectsCount;

        boolean isJobRunning;
    }

    private final NodeContext context;
    private final ReadStarter starter;
    private final ActiveGroups<Batch> batches = new ActiveGroups<>();

    ReadBatcher(NodeContext context, ReadStarter starter) {
        this.context = context;
        this.starter = starter;
    }

    /** Answers {@code call} at the replica's commit position, or at a later one. */
    void executeRead(Replica replica, PendingCall call) {
        if (!replica.exceedsUnwrittenEffects(MAX_UNSHARED_EFFECTS, MAX_UNSHARED_BYTES)) {
            ReadService.RowQuery query = starter.startRead(replica, call);
            if (query != null) {
                submitQuery(query, context.replicas().openRowView(replica));
            }
            return;
        }
        Batch batch = batches.findState(replica);
        if (batch == null) {
            batch = new Batch();
            batches.putState(replica, batch);
        }
        batch.waitingCalls.add(call);
        startJob(replica, batch);
    }

    private void submitQuery(ReadService.RowQuery query, RowView rows) {
        Supplier<Response> job = () -> {
            try (rows) {
                return query.executeQueries(rows);
            }
        };
        Workers workers = context.runtime().environment().workers();
        if (query.isShort(rows)) {
            workers.submitShortJob(job, query::sendResponse);
        } else {
            workers.submitJob(job, query::sendResponse);
        }
    }

    private void startJob(Replica replica, Batch batch) {
        if (batch.isJobRunning) {
            return;
        }
        // Set first, because answering a call can submit another read.
        batch.isJobRunning = true;
        List<ReadService.RowQuery> queries = new ArrayList<>();
        while (!batch.waitingCalls.isEmpty() && queries.size() < MAX_READS_PER_JOB) {
            PendingCall call = batch.waitingCalls.remove();
            ReadService.RowQuery query = call.isDone() ? null : starter.startRead(replica, call);
            if (query != null) {
                queries.add(query);
            }
        }
        if (queries.isEmpty()) {
            batch.isJobRunning = false;
            return;
        }
        extendOverlay(replica, batch);
        RowView rows = new RowView(
                context.runtime().environment().storage().acquireSnapshot(), replica.createGroupKey(), batch.overlay);
        context.runtime().environment().workers().submitJob(() -> executeQueries(rows, queries), responses -> {
            for (int index = 0; index < queries.size(); index++) {
                queries.get(index).sendResponse(responses.get(index));
            }
            batch.isJobRunning = false;
            startJob(replica, batch);
        });
    }

    /** Brings the overlay to the commit position. It is rebuilt when most of it has reached the store. */
    private static void extendOverlay(Replica replica, Batch batch) {
        long missingCount = replica.getAppliedEffectsCount() - batch.appliedEffectsCount;
        batch.appliedEffectsCount = replica.getAppliedEffectsCount();
        List<ByteString> effects = replica.copyUnwrittenEffects();
        if (missingCount >= effects.size() || batch.overlay.getEffectsCount() > 3L * effects.size()) {
            batch.overlay = new RowOverlay(effects);
        } else {
            effects.subList(effects.size() - (int) missingCount, effects.size()).forEach(batch.overlay::addEffects);
        }
    }

    private static List<Response> executeQueries(RowView rows, List<ReadService.RowQuery> queries) {
        try (rows) {
            return queries.stream().map(query -> query.executeQueries(rows)).toList();
        }
    }

    /** Drops the overlays that are not in use. Called once per tick. */
    void removeIdleBatches() {
        batches.visitStates((replica, batch) -> {
            if (!batch.isJobRunning) {
                batches.removeState(replica);
            }
        });
    }
}

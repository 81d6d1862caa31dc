package io.kopra.core.membership.copy;

import io.kopra.core.NodeContext;
import io.kopra.core.proto.ResyncScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds back requests that scan the stored headers, until the store has every replica that they must see. A checkpoint
 * writes all changed replicas, and is shared by the requests that wait for it.
 */
final class HeaderCheckpoints {
    private static final int MAX_WAITING_REQUESTS = 4096;

    /** The state of this node when a checkpoint started. */
    private record Checkpoint(long index, long mapVersion, boolean isDiskVerified) {}

    /** A member's incarnation that resyncs, and the first checkpoint that started after this node heard from it. */
    private record Requester(long runId, long minIndex) {}

    private final NodeContext context;
    private final Map<Integer, Requester> requesters = new HashMap<>();
    private List<Runnable> waitingRequests = new ArrayList<>();
    private Checkpoint stored = new Checkpoint(0, 0, false);
    private long startedCount;

    HeaderCheckpoints(NodeContext context) {
        this.context = context;
    }

    /**
     * Returns false if the stored headers date from after the durable adoption of map {@code minMapVersion}, and from
     * after the start of the member's resync if {@code scope} names one. Otherwise runs {@code retry} later.
     */
    boolean deferUnlessStored(int memberId, ResyncScope scope, long minMapVersion, Runnable retry) {
        long minIndex = scope.getRunId() == 0 ? 0 : registerRequester(memberId, scope.getRunId());
        if (stored.index() >= minIndex
                && stored.mapVersion() >= minMapVersion
                && stored.isDiskVerified() == context.topology().isDiskVerified()) {
            return false;
        }
        if (waitingRequests.isEmpty()) {
            startCheckpoint();
        }
        if (waitingRequests.size() < MAX_WAITING_REQUESTS) {
            waitingRequests.add(retry);
        }
        return true;
    }

    private long registerRequester(int memberId, long runId) {
        return requesters
                .merge(
                        memberId,
                        new Requester(runId, startedCount + 1),
                        (known, added) -> known.runId() == runId ? known : added)
                .minIndex();
    }

    private void startCheckpoint() {
        Checkpoint checkpoint = new Checkpoint(
                ++startedCount,
                context.topology().getShardMap().getVersion(),
                context.topology().isDiskVerified());
        context.replicas().storeAllReplicas(() -> {
            stored = checkpoint;
            List<Runnable> requests = waitingRequests;
            waitingRequests = new ArrayList<>();
            requests.forEach(Runnable::run);
        });
    }
}

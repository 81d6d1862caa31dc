package io.kopra.core.catchup;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the messages of a {@link LogStream}, and matches each reply to its query. */
public final class CatchUpQueries {
    private record Query(Peer peer, long deadlineNanos, Consumer<@Nullable CatchUpMessage> onReply) {}

    private final NodeRuntime runtime;
    private final Messenger messenger;
    private final Map<Long, Query> queriesById = new LinkedHashMap<>();

    public CatchUpQueries(NodeRuntime runtime, Messenger messenger) {
        this.runtime = runtime;
        this.messenger = messenger;
    }

    /** Calls {@code onReply} once: with null if the peer becomes unresponsive or takes more than a lease duration. */
    void sendQuery(Peer peer, CatchUpMessage.Builder query, Consumer<@Nullable CatchUpMessage> onReply) {
        long queryId = runtime.requestIds().allocateId();
        queriesById.put(
                queryId,
                new Query(peer, runtime.getNowNanos() + runtime.intervals().leaseNanos(), onReply));
        sendMessage(peer, query.setQueryId(queryId).build());
    }

    void sendMessage(Peer peer, CatchUpMessage message) {
        messenger.sendToMember(
                peer.getMemberId(),
                Lane.BULK,
                NodeMessage.newBuilder().setCatchUp(message).build());
    }

    public void handleReply(CatchUpMessage reply) {
        Query query = queriesById.remove(reply.getQueryId());
        if (query != null) {
            query.onReply().accept(reply);
        }
    }

    void expireQueries() {
        long nowNanos = runtime.getNowNanos();
        List<Query> expired = new ArrayList<>();
        queriesById
                .values()
                .removeIf(query ->
                        (nowNanos >= query.deadlineNanos() || !query.peer().isResponsive()) && expired.add(query));
        expired.forEach(query -> query.onReply().accept(null));
    }
}

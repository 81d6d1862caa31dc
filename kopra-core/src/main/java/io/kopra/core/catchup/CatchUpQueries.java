package io.kopra.core.catchup;

import com.google.common.collect.Maps;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the messages of a {@link LogStream}, and matches each reply to its query. */
public final class CatchUpQueries {
    /** Bounds the memory of the queries whose reply is lost. */
    private static final int MAX_LATE_REPLY_LEASES = 30;

    private record Query(
            Peer peer,
            long deadlineNanos,
            Consumer<@Nullable CatchUpMessage> onReply,
            Consumer<CatchUpMessage> onLateReply) {}

    private final NodeRuntime runtime;
    private final Messenger messenger;
    private final Map<Long, Query> queriesById = new LinkedHashMap<>();
    private final Map<Long, Query> expiredQueriesById = new LinkedHashMap<>();

    public CatchUpQueries(NodeRuntime runtime, Messenger messenger) {
        this.runtime = runtime;
        this.messenger = messenger;
    }

    /** Calls {@code onReply} once: with null if the peer becomes unresponsive or takes more than a lease duration. */
    void sendQuery(Peer peer, CatchUpMessage.Builder query, Consumer<@Nullable CatchUpMessage> onReply) {
        sendQuery(peer, query, runtime.intervals().leaseNanos(), onReply, _ -> {});
    }

    /** Like the method above, and calls {@code onLateReply} if the reply arrives after {@code onReply} has had null. */
    void sendQuery(
            Peer peer,
            CatchUpMessage.Builder query,
            long timeoutNanos,
            Consumer<@Nullable CatchUpMessage> onReply,
            Consumer<CatchUpMessage> onLateReply) {
        long queryId = runtime.requestIds().allocateId();
        queriesById.put(queryId, new Query(peer, runtime.getNowNanos() + timeoutNanos, onReply, onLateReply));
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
        Query expiredQuery = expiredQueriesById.remove(reply.getQueryId());
        if (expiredQuery != null) {
            expiredQuery.onLateReply().accept(reply);
        }
    }

    void expireQueries() {
        long nowNanos = runtime.getNowNanos();
        long cutoffNanos =
                nowNanos - MAX_LATE_REPLY_LEASES * runtime.intervals().leaseNanos();
        expiredQueriesById.values().removeIf(query -> query.deadlineNanos() < cutoffNanos);
        Map<Long, Query> expired = new LinkedHashMap<>(Maps.filterValues(
                queriesById,
                query -> nowNanos >= query.deadlineNanos() || !query.peer().isResponsive()));
        queriesById.keySet().removeAll(expired.keySet());
        expiredQueriesById.putAll(expired);
        expired.values().forEach(query -> query.onReply().accept(null));
    }
}

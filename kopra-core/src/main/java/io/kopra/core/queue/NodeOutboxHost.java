package io.kopra.core.queue;

import io.kopra.api.RowReader;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.replica.NodeContext;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Connects the {@link OutboxDispatcher} to a running node. */
public record NodeOutboxHost(NodeContext context, BiConsumer<Call, Consumer<Response>> callSubmitter)
        implements OutboxHost {
    @Override
    public long getNowNanos() {
        return context.getNowNanos();
    }

    @Override
    public long getWallMillis() {
        return context.runtime().environment().clock().getWallMillis();
    }

    @Override
    public void scheduleAfter(long delayNanos, Runnable action) {
        context.runtime().timers().scheduleAfter(delayNanos, action);
    }

    @Override
    public void submitCall(Call call, Consumer<Response> onResponse) {
        callSubmitter.accept(call, onResponse);
    }

    @Override
    public <T> void queryRows(
            String groupId, Function<RowReader, T> query, Consumer<T> onResult, Runnable onLeadershipLoss) {
        context.replicas().withReplica(groupId, replica -> {
            if (context.isLeading(replica)) {
                context.replicas().queryRows(replica, query::apply, onResult);
            } else {
                onLeadershipLoss.run();
            }
        });
    }
}

package io.kopra.server.procedure;

import io.kopra.api.Procedure;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The procedures of one class loader in the node. An exception that the node throws into their code can leave any of their
 * objects half updated, so they are discarded before it, with the outcome of every call that is running in them. Thread-safe.
 */
final class ProcedureInstances {
    private final Map<String, Procedure> proceduresByName;
    private final Consumer<String> onDiscarded;
    private final Set<RunningCall> runningCalls = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable String> discardReason = new AtomicReference<>();
    private final AtomicBoolean isDiscardPublished = new AtomicBoolean();

    /** {@code onDiscarded} gets the reason, at most once. */
    ProcedureInstances(Map<String, Procedure> proceduresByName, Consumer<String> onDiscarded) {
        this.proceduresByName = proceduresByName;
        this.onDiscarded = onDiscarded;
    }

    Map<String, Procedure> getProceduresByName() {
        return proceduresByName;
    }

    Procedure getProcedure(String name) {
        return Objects.requireNonNull(proceduresByName.get(name));
    }

    /** The caller must check {@link #isDiscarded} afterwards. */
    void addCall(RunningCall call) {
        runningCalls.add(call);
    }

    void removeCall(RunningCall call) {
        runningCalls.remove(call);
    }

    boolean isDiscarded() {
        return discardReason.get() != null;
    }

    /** Does no other work, since the caller's stack may be nearly full. {@link #publishDiscard} must follow. */
    void markDiscarded(String reason) {
        discardReason.compareAndSet(null, reason);
    }

    /** Does nothing unless the instances have been marked as discarded. */
    void publishDiscard() {
        String reason = discardReason.get();
        if (reason != null && !isDiscardPublished.getAndSet(true)) {
            onDiscarded.accept(reason);
            // A call may be waiting for a result that the stopped call will never provide.
            runningCalls.forEach(RunningCall::startInterrupter);
        }
    }
}

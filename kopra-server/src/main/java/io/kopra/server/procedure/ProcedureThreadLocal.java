package io.kopra.server.procedure;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ThreadLocal} in the classes of procedure jars. It holds the values itself, because a value that a thread of
 * the node holds would keep its class loader in the heap.
 */
public class ProcedureThreadLocal<T> extends ThreadLocal<@Nullable T> {
    private final Map<Thread, Optional<T>> valuesByThread =
            new MapMaker().weakKeys().makeMap();

    /** The size at which the values of terminated threads are next removed. Doubling it amortizes the scan. */
    private volatile int cleanupSize;

    public static <S> ThreadLocal<@Nullable S> withInitial(Supplier<? extends S> supplier) {
        Objects.requireNonNull(supplier);
        return new ProcedureThreadLocal<S>() {
            @Override
            protected @Nullable S initialValue() {
                return supplier.get();
            }
        };
    }

    @Override
    public @Nullable T get() {
        Thread thread = Thread.currentThread();
        if (!valuesByThread.containsKey(thread)) {
            // initialValue may use this object, so it must not run inside computeIfAbsent.
            putValue(initialValue());
        }
        return Objects.requireNonNull(valuesByThread.get(thread)).orElse(null);
    }

    @Override
    public void set(@Nullable T value) {
        putValue(value);
    }

    @Override
    public void remove() {
        valuesByThread.remove(Thread.currentThread());
    }

    private void putValue(@Nullable T value) {
        if (valuesByThread.put(Thread.currentThread(), Optional.ofNullable(value)) == null
                && valuesByThread.size() >= cleanupSize) {
            // A value that refers to its thread keeps the weak key reachable.
            valuesByThread.keySet().removeIf(thread -> !thread.isAlive());
            cleanupSize = 2 * valuesByThread.size();
        }
    }
}

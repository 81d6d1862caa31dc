package io.kopra.server.procedure;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ThreadLocal} in the classes of procedure jars. It holds the values itself, because a value that a thread of
 * the node holds would keep its class loader in the heap.
 */
public class ProcedureThreadLocal<T> extends ThreadLocal<@Nullable T> {
    /** A thread's values are those of its present generation. */
    private static final ThreadLocal<Generation> GENERATION = ThreadLocal.withInitial(Generation::new);

    private static final class Generation {
        boolean endsWithCall;
    }

    private record Value<T>(@Nullable T content, Generation generation) {}

    private final Map<Thread, Value<T>> valuesByThread =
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

    /** Makes the thread's next call start with initial values, because the node has thrown into this one. */
    static void discardValuesAfterCall() {
        GENERATION.get().endsWithCall = true;
    }

    static void startCall() {
        if (GENERATION.get().endsWithCall) {
            GENERATION.remove();
        }
    }

    @Override
    public @Nullable T get() {
        Thread thread = Thread.currentThread();
        Value<T> value = valuesByThread.get(thread);
        if (value == null || !value.generation().equals(GENERATION.get())) {
            // initialValue may use this object, so it must not run inside computeIfAbsent.
            putValue(initialValue());
        }
        return Objects.requireNonNull(valuesByThread.get(thread)).content();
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
        if (valuesByThread.put(Thread.currentThread(), new Value<>(value, GENERATION.get())) == null
                && valuesByThread.size() >= cleanupSize) {
            // A value that refers to its thread keeps the weak key reachable.
            valuesByThread.keySet().removeIf(thread -> !thread.isAlive());
            cleanupSize = 2 * valuesByThread.size();
        }
    }
}

package io.kopra.backup.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Lends one resource for each key to any number of users, and closes it when it has been unused for a while. Opening a
 * client with TLS costs as much CPU time as copying several megabytes. Thread-safe.
 */
public final class SharedResources<K, R> {
    private final Function<K, R> opener;
    private final Consumer<R> closer;
    private final Executor releaseExecutor;
    private final Map<K, R> resources = new HashMap<>();
    private final Multiset<K> users = HashMultiset.create();

    /** {@code releaseExecutor} delays the end of each use by the idle timeout. */
    public SharedResources(Function<K, R> opener, Consumer<R> closer, Executor releaseExecutor) {
        this.opener = opener;
        this.closer = closer;
        this.releaseExecutor = releaseExecutor;
    }

    public <T> T callWithResource(K key, Function<R, T> call) {
        R resource = acquireResource(key);
        try {
            return call.apply(resource);
        } finally {
            releaseExecutor.execute(() -> releaseResource(key));
        }
    }

    private synchronized R acquireResource(K key) {
        R resource = resources.computeIfAbsent(key, opener);
        users.add(key);
        return resource;
    }

    private synchronized void releaseResource(K key) {
        users.remove(key);
        if (!users.contains(key)) {
            closer.accept(requireNonNull(resources.remove(key)));
        }
    }
}

package io.kopra.server.procedure;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The class loaders that a node no longer uses, and that are still in its heap. A thread that a jar has started keeps its
 * loader there for good. Thread-safe.
 */
final class DiscardedLoaders {
    /** Bounds their threads, and their classes, which are outside the heap. */
    static final int MAX_LOADER_COUNT = 8;

    private final List<WeakReference<ClassLoader>> loaders = new CopyOnWriteArrayList<>();

    void addLoader(ClassLoader loader) {
        loaders.add(new WeakReference<>(loader));
    }

    /** Returns whether the node may create another class loader. It runs a garbage collection before it returns false. */
    synchronized boolean admitLoader() {
        if (!hasCapacity()) {
            System.gc();
        }
        return hasCapacity();
    }

    private boolean hasCapacity() {
        loaders.removeIf(loader -> loader.refersTo(null));
        return loaders.isEmpty()
                || (loaders.size() < MAX_LOADER_COUNT
                        && measureOldGenerationBytes() < Runtime.getRuntime().maxMemory() / 2);
    }

    /** The pools of a young generation have no usage threshold. */
    private static long measureOldGenerationBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }
}

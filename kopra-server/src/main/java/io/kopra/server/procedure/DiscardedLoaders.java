package io.kopra.server.procedure;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Streams;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.ref.WeakReference;
import java.security.Security;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.management.InstanceNotFoundException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The class loaders that a node no longer uses, and that are still in its heap. A thread that a jar has started keeps its
 * loader there for good. Thread-safe.
 */
final class DiscardedLoaders {
    /** Bounds their threads, and their classes, which are outside the heap. */
    static final int MAX_LOADER_COUNT = 8;

    /** One for the JVM, as its listener is never removed. A node without jars does not start the MBean server. */
    private static final Supplier<MBeanRegistrations> MBEAN_REGISTRATIONS = Suppliers.memoize(MBeanRegistrations::new);

    private final List<WeakReference<ClassLoader>> loaders = new CopyOnWriteArrayList<>();

    /** Those of all versions, also while they are in use. */
    private final Set<ClassLoader> createdLoaders =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    void recordCreation(ClassLoader loader) {
        var _ = MBEAN_REGISTRATIONS.get();
        createdLoaders.add(loader);
    }

    void addLoader(ClassLoader loader) {
        loaders.add(new WeakReference<>(loader));
    }

    /** Returns whether the node may create another class loader. It runs a garbage collection before it refuses one for the heap. */
    synchronized boolean admitLoader() {
        if (!createdLoaders.isEmpty() && hasRegistrations()) {
            return false;
        }
        if (!hasCapacity()) {
            System.gc();
        }
        return hasCapacity();
    }

    /** Another copy of a jar would get the security provider of the first one, or fail to register its MBean. */
    private boolean hasRegistrations() {
        MBeanServer server = ManagementFactory.getPlatformMBeanServer();
        return Streams.concat(
                        MBEAN_REGISTRATIONS.get().streamClassLoaders(),
                        Stream.of(Security.getProviders())
                                .map(provider -> provider.getClass().getClassLoader()),
                        server.queryNames(null, null).stream().map(name -> findClassLoader(server, name)))
                .anyMatch(loader -> loader != null && createdLoaders.contains(loader));
    }

    private static @Nullable ClassLoader findClassLoader(MBeanServer server, ObjectName name) {
        try {
            return server.getClassLoaderFor(name);
        } catch (InstanceNotFoundException _) {
            return null;
        }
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

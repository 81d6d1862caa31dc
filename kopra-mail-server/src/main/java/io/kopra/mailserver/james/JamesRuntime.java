package io.kopra.mailserver.james;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.util.concurrent.ThreadFactory;
import org.apache.james.events.EventBus;
import org.apache.james.events.InVMEventBus;
import org.apache.james.events.MemoryEventDeadLetters;
import org.apache.james.events.RetryBackoffConfiguration;
import org.apache.james.events.delivery.InVmEventDelivery;
import org.apache.james.metrics.api.MetricFactory;
import org.reactivestreams.Publisher;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** The services that James's classes require, in their simplest form. */
public final class JamesRuntime {
    /** Discards every measurement. James's own factories need Dropwizard, or keep every measurement. */
    public static final MetricFactory METRICS = createNullObject(MetricFactory.class);

    static {
        // Each connection has a virtual thread that may block. On Reactor's small pools, a slow reader or an
        // unavailable
        // account would delay other connections.
        Schedulers.setFactory(new Schedulers.Factory() {
            @Override
            public Scheduler newBoundedElastic(
                    int threadCap, int queuedTaskCap, ThreadFactory threadFactory, int ttlSeconds) {
                return Schedulers.immediate();
            }

            @Override
            public Scheduler newParallel(int parallelism, ThreadFactory threadFactory) {
                return Schedulers.immediate();
            }
        });
    }

    private JamesRuntime() {}

    public static EventBus createEventBus() {
        return new InVMEventBus(
                new InVmEventDelivery(METRICS), RetryBackoffConfiguration.DEFAULT, new MemoryEventDeadLetters());
    }

    /** An abstract method returns its Publisher argument, another null object if its result is an interface, or else null. */
    private static <T> T createNullObject(Class<T> type) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (method.getReturnType() == Publisher.class) {
                return arguments[arguments.length - 1];
            }
            return method.getReturnType().isInterface() ? createNullObject(method.getReturnType()) : null;
        });
    }
}

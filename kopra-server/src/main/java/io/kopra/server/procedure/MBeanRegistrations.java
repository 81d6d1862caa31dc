package io.kopra.server.procedure;

import com.google.common.collect.MapMaker;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.stream.Stream;
import javax.management.InstanceNotFoundException;
import javax.management.MBeanServerDelegate;
import javax.management.MBeanServerNotification;
import javax.management.ObjectName;

/**
 * Records which procedure jar's code has registered each platform MBean. The server cannot tell that for an object that a class
 * of the JDK wraps, such as {@code StandardMBean}. Thread-safe.
 */
final class MBeanRegistrations {
    private final Map<ObjectName, ClassLoader> loadersByName =
            new MapMaker().weakValues().makeMap();

    MBeanRegistrations() {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .addNotificationListener(
                            MBeanServerDelegate.DELEGATE_NAME,
                            (notification, _) -> handleNotification((MBeanServerNotification) notification),
                            MBeanServerNotification.class::isInstance,
                            null);
        } catch (InstanceNotFoundException e) {
            throw new IllegalStateException("The platform MBean server has no delegate", e);
        }
    }

    Stream<ClassLoader> streamClassLoaders() {
        return loadersByName.values().stream();
    }

    /** Runs on the thread that registers or unregisters the MBean. */
    private void handleNotification(MBeanServerNotification notification) {
        if (notification.getType().equals(MBeanServerNotification.UNREGISTRATION_NOTIFICATION)) {
            loadersByName.remove(notification.getMBeanName());
            return;
        }
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.map(frame -> frame.getDeclaringClass().getClassLoader())
                        .filter(InstrumentingClassLoader.class::isInstance)
                        .findFirst())
                .ifPresent(loader -> loadersByName.put(notification.getMBeanName(), loader));
    }
}

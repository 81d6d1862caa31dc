package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.management.JMException;
import javax.management.ObjectName;
import javax.management.StandardMBean;

/** Keeps state between calls. It does what its argument names, and returns the id of its process and the size of its table. */
public final class StatefulProcedure implements Procedure {
    static final String NAME = "stateful";
    static final int TABLE_SIZE = 100;

    private static final Key KEY = Key.fromText("key");
    private static final ThreadLocal<Object> PLAIN_LOCAL = new ThreadLocal<>();
    static final String MBEAN_NAME = "io.kopra.test:type=JarState";
    private static final ThreadLocal<Object> SUPPLIED_LOCAL = ThreadLocal.withInitial(StatefulProcedure::new);
    private static final ThreadLocal<Object> SUBCLASS_LOCAL = new SubclassLocal();

    private final List<Integer> table = new ArrayList<>();
    private final ReentrantLock lock = new ReentrantLock();
    private final CountDownLatch tableFilled = new CountDownLatch(1);
    private Transaction retainedTransaction;

    static final class SubclassLocal extends ThreadLocal<Object> {
        @Override
        protected Object initialValue() {
            return new StatefulProcedure();
        }
    }

    /** Its static initializer allocates 100 MB of garbage. */
    static final class LargeInitializer {
        static final int LENGTH;

        static {
            int length = 0;
            for (int index = 0; index < TABLE_SIZE; index++) {
                length += allocateGarbage();
            }
            LENGTH = length;
        }

        private LargeInitializer() {}
    }

    static final class FailingInitializer {
        static final int VALUE = Integer.parseInt("no digits");

        private FailingInitializer() {}
    }

    public interface JarStateMBean {}

    static final class JarState implements JarStateMBean {}

    static final class JarProvider extends Provider {
        private static final long serialVersionUID = 1L;

        JarProvider() {
            super(NAME, "1", "A provider of a procedure jar");
        }
    }

    static Path writeJar(Path directory) throws IOException {
        return writeJar(directory, StatefulProcedure.class);
    }

    /** The jar has the classes of the nest of {@code procedureClass}, so the node does not take it for a built-in one. */
    static Path writeJar(Path directory, Class<? extends Procedure> procedureClass) throws IOException {
        Path jar = directory.resolve("stateful.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry("META-INF/services/" + Procedure.class.getName()));
            output.write(procedureClass.getName().getBytes(UTF_8));
            for (Class<?> member : procedureClass.getNestMembers()) {
                String resourceName = member.getName().replace('.', '/') + ".class";
                output.putNextEntry(new JarEntry(resourceName));
                Resources.copy(Resources.getResource(resourceName), output);
            }
        }
        return jar;
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        try {
            runAction(transaction, argument.toStringUtf8());
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return ByteString.copyFromUtf8(ProcessHandle.current().pid() + " " + table.size());
    }

    private static void registerMBean(boolean isWrapped) {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .registerMBean(
                            isWrapped ? new StandardMBean(new JarState(), JarStateMBean.class) : new JarState(),
                            new ObjectName(MBEAN_NAME));
        } catch (JMException e) {
            throw new IllegalStateException(e);
        }
    }

    private void runAction(Transaction transaction, String action) throws InterruptedException {
        switch (action) {
            case "fill" -> fillTable(() -> {});
            case "fill-with-garbage" -> fillTable(StatefulProcedure::allocateGarbage);
            case "fill-with-reads" -> fillTable(() -> transaction.getValue(KEY));
            case "read-under-lock" -> {
                lock.lock();
                try {
                    table.add(0);
                    transaction.getValue(KEY);
                } finally {
                    lock.unlock();
                }
            }
            case "read-after-lock" -> {
                lock.lock();
                try {
                    table.add(0);
                } finally {
                    lock.unlock();
                }
                transaction.getValue(KEY);
            }
            case "add-and-await-table" -> {
                table.add(0);
                transaction.getValue(KEY);
                tableFilled.await();
            }
            case "add-and-spin" -> {
                table.add(0);
                transaction.getValue(KEY);
                while (true) {
                    Thread.onSpinWait();
                }
            }
            case "await-table" -> {
                transaction.getValue(KEY);
                tableFilled.await();
            }
            case "use-provider" -> {
                Security.addProvider(new JarProvider());
                if (!(Security.getProvider(NAME) instanceof JarProvider)) {
                    throw new IllegalStateException("The JDK has the provider of another class loader");
                }
            }
            case "register-mbean" -> registerMBean(false);
            case "register-wrapped-mbean" -> registerMBean(true);
            case "read-with-thread-local" -> {
                if (PLAIN_LOCAL.get() != null) {
                    throw new IllegalStateException("The thread has the value of an unfinished call");
                }
                PLAIN_LOCAL.set(this);
                transaction.getValue(KEY);
                PLAIN_LOCAL.remove();
            }
            case "read-with-temporary-entry" -> {
                table.add(0);
                transaction.getValue(KEY);
                table.clear();
            }
            case "read" -> transaction.getValue(KEY);
            case "use-thread-locals" -> {
                PLAIN_LOCAL.set(this);
                if (!PLAIN_LOCAL.get().equals(this)
                        || !SUPPLIED_LOCAL.get().equals(SUPPLIED_LOCAL.get())
                        || !SUBCLASS_LOCAL.get().equals(SUBCLASS_LOCAL.get())
                        || CompletableFuture.supplyAsync(PLAIN_LOCAL::get, Thread.ofPlatform()::start)
                                        .join()
                                != null) {
                    throw new IllegalStateException("A ThreadLocal has returned a wrong value");
                }
                transaction.getValue(KEY);
            }
            case "initialize-class" -> {
                transaction.putLong(KEY, LargeInitializer.LENGTH);
                fillTable(() -> {});
            }
            case "fail-initializer" -> {
                try {
                    transaction.putLong(KEY, FailingInitializer.VALUE);
                } catch (ExceptionInInitializerError _) {
                    transaction.getValue(KEY);
                }
            }
            case "retain" -> {
                retainedTransaction = transaction;
                transaction.getValue(KEY);
            }
            case "read-retained" -> retainedTransaction.getValue(KEY);
            case "write-retained-and-catch" -> {
                try {
                    retainedTransaction.putLong(KEY, 1);
                } catch (IllegalStateException _) {
                    // The call must still fail.
                }
            }
            case "read-on-other-thread" -> {
                Thread thread = Thread.ofPlatform()
                        .name("helper")
                        .uncaughtExceptionHandler((_, _) -> {})
                        .start(() -> transaction.getValue(KEY));
                thread.join();
            }
            default -> {}
        }
    }

    private synchronized void fillTable(Runnable afterEntry) {
        if (table.isEmpty()) {
            for (int index = 0; index < TABLE_SIZE; index++) {
                table.add(index);
                afterEntry.run();
            }
            tableFilled.countDown();
        }
    }

    private static int allocateGarbage() {
        return new byte[1 << 20].length;
    }
}

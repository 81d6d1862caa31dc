package io.kopra.server;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.jar.JarFile;

/** Loads the procedures on the class path and in the configured jars. */
final class Procedures {
    /**
     * Java cannot stop a thread, so each call that never returns holds a worker for good. This is twice the number of
     * workers that run ordinary jobs, so only such calls reach it.
     */
    static final int MAX_CONCURRENT_CALLS = 128;

    private Procedures() {}

    /** Returns the procedures by name. Their class loader stays open for the life of the process. */
    static Map<String, Procedure> loadProcedures(List<Path> jars) throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path jar : jars) {
            // A class loader skips a file that it cannot read.
            try (JarFile _ = new JarFile(jar.toFile())) {
                urls.add(jar.toUri().toURL());
            } catch (IOException e) {
                throw new IOException("Cannot read the procedure jar " + jar + ": " + e, e);
            }
        }
        ClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), Procedures.class.getClassLoader());
        Map<String, LimitedProcedure> procedures = new TreeMap<>();
        try {
            for (Procedure procedure : ServiceLoader.load(Procedure.class, loader)) {
                LimitedProcedure previous = procedures.put(procedure.getName(), new LimitedProcedure(procedure));
                if (previous != null) {
                    throw new IOException("Two procedures are named '%s': %s and %s"
                            .formatted(
                                    procedure.getName(),
                                    previous.delegate.getClass().getName(),
                                    procedure.getClass().getName()));
                }
            }
        } catch (ServiceConfigurationError | LinkageError | RuntimeException e) {
            String cause = e.getCause() == null ? "" : ": " + e.getCause();
            throw new IOException("Cannot load a procedure: " + e + cause, e);
        }
        return Map.copyOf(procedures);
    }

    /** Keeps one procedure from occupying every worker. */
    static final class LimitedProcedure implements Procedure {
        private final Procedure delegate;
        private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

        LimitedProcedure(Procedure delegate) {
            this.delegate = delegate;
        }

        @Override
        public String getName() {
            return delegate.getName();
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            if (!callPermits.tryAcquire()) {
                throw new ProcedureAbortedException(
                        ErrorCode.OVERLOADED,
                        "%d earlier calls of procedure '%s' have not returned"
                                .formatted(MAX_CONCURRENT_CALLS, getName()));
            }
            try {
                return delegate.execute(transaction, argument);
            } finally {
                callPermits.release();
            }
        }
    }
}

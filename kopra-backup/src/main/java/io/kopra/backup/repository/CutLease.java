package io.kopra.backup.repository;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.BackupState;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object that a command writes before it starts a cut, and rewrites while it runs. It tells the next command that
 * the cut belongs to this repository, and whether its command has stopped. No backup's integrity depends on it. {@link
 * RestoreLeases} uses it too.
 */
public final class CutLease implements AutoCloseable {
    /** A command whose lease is unchanged for this long has stopped. */
    public static final Duration TIMEOUT = Duration.ofSeconds(16);

    private static final int RENEWALS_PER_TIMEOUT = 8;
    static final String LEASES = "leases";
    private static final ByteString RELEASED = ByteString.copyFromUtf8("released");

    private final Repository repository;
    private final long runId;

    /** The start of the lease's content. */
    private final ByteString label;

    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final Thread renewer;
    private boolean isDeleted;

    private CutLease(Repository repository, long runId, Duration timeout, String label) {
        this.label = ByteString.copyFromUtf8(label);
        this.repository = repository;
        this.runId = runId;
        renewer = Thread.ofVirtual().unstarted(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(stopSignal, timeout.dividedBy(RENEWALS_PER_TIMEOUT))) {
                runIgnoringFailure(() -> repository.store().putObjectOnce(formatName(runId), generateContent()));
            }
        });
    }

    public static CutLease acquireLease(Repository repository, long runId, Duration timeout) {
        return acquireLease(repository, runId, timeout, "");
    }

    static CutLease acquireLease(Repository repository, long runId, Duration timeout, String label) {
        CutLease lease = new CutLease(repository, runId, timeout, label);
        repository.store().putObject(formatName(runId), lease.generateContent());
        lease.renewer.start();
        return lease;
    }

    /**
     * Returns whether the repository has a lease of the run, once its command is known to have stopped.
     *
     * @throws BackupException if the command renews the lease within {@code timeout}
     */
    public static boolean waitUntilStopped(
            Repository repository, long runId, Duration timeout, Consumer<String> progressPrinter) {
        return waitUntilStopped(
                repository,
                runId,
                timeout,
                progressPrinter,
                "Another backup is running; wait until it ends, or run `kopra backup cancel`");
    }

    static boolean waitUntilStopped(
            Repository repository, long runId, Duration timeout, Consumer<String> progressPrinter, String refusal) {
        byte[] initial = repository.store().readObject(formatName(runId));
        byte[] current = initial;
        for (int pollCount = 0; pollCount < RENEWALS_PER_TIMEOUT && isHeld(current); pollCount++) {
            if (pollCount == 0) {
                progressPrinter.accept("Waiting up to %d s to learn whether the previous command has stopped"
                        .formatted(timeout.toSeconds()));
            }
            ConcurrentTasks.sleepFor(timeout.dividedBy(RENEWALS_PER_TIMEOUT));
            current = repository.store().readObject(formatName(runId));
            if (isHeld(current) && !Arrays.equals(current, initial)) {
                throw new BackupException("INVALID_REQUEST", refusal);
            }
        }
        return current != null;
    }

    private static boolean isHeld(byte @Nullable [] content) {
        return content != null && !ByteString.copyFrom(content).endsWith(RELEASED);
    }

    /** Deletes the leases of the cluster's cuts that have ended in {@code state}, which may include this one. */
    public void deleteLeases(BackupState state) {
        stopRenewing();
        runIgnoringFailure(() -> {
            for (long leaseRunId : repository.listNumbers(LEASES)) {
                if (leaseRunId != state.getCutRunId()
                        && state.getRecentCutRunIdsList().contains(leaseRunId)) {
                    repository.store().deleteObject(formatName(leaseRunId));
                    isDeleted |= leaseRunId == runId;
                }
            }
        });
    }

    void deleteLease() {
        stopRenewing();
        isDeleted = true;
        runIgnoringFailure(() -> repository.store().deleteObject(formatName(runId)));
    }

    /** Lets the next command end the cut without waiting for the timeout. */
    @Override
    public void close() {
        boolean wasInterrupted = Thread.interrupted();
        stopRenewing();
        if (!isDeleted) {
            runIgnoringFailure(() -> repository.store().putObjectOnce(formatName(runId), label.concat(RELEASED)));
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private ByteString generateContent() {
        return label.concat(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
    }

    private void stopRenewing() {
        stopSignal.countDown();
        Uninterruptibles.joinUninterruptibly(renewer);
    }

    private static void runIgnoringFailure(Runnable operation) {
        try {
            operation.run();
        } catch (UncheckedIOException | BackupException _) {
            // A lease that is not renewed, released or deleted expires.
        }
    }

    static String formatName(long runId) {
        return Repository.formatNumberedName(LEASES, runId);
    }
}

package io.kopra.mailserver.account;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.api.KopraException;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.mailstore.proto.AccountCall;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * The idempotent procedure calls that delete the staging folders and release the claims of one server's transfers. They run
 * outside any command and with the owner's rights, so their outcome does not affect a response. This class is thread-safe.
 */
public final class CleanupCalls implements AutoCloseable {
    private static final Logger LOGGER = Logger.getLogger(CleanupCalls.class.getName());
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private record Cleanup(String owner, AccountCall call) {}

    private final KopraClient client;
    private final MailServerOptions.Storage storage;
    private final Set<Cleanup> pendingCleanups = ConcurrentHashMap.newKeySet();

    /** Each has one retry thread. */
    private final Set<Cleanup> failedCleanups = ConcurrentHashMap.newKeySet();

    private volatile boolean isClosed;

    public CleanupCalls(KopraClient client, MailServerOptions.Storage storage) {
        this.client = client;
        this.storage = storage;
    }

    /** Makes {@link #close} run {@code call}, unless {@link #runCall} has completed it before. */
    void registerCall(String owner, AccountCall call) {
        pendingCleanups.add(new Cleanup(owner, call));
    }

    /** Runs {@code call} once, and after a failure retries it in the background. */
    void runCall(String owner, AccountCall call) {
        Cleanup cleanup = new Cleanup(owner, call);
        pendingCleanups.add(cleanup);
        if (!tryCleanup(cleanup) && failedCleanups.add(cleanup)) {
            Thread.ofVirtual().name("mail-cleanup").start(() -> retryCleanup(cleanup));
        }
    }

    /** Runs each pending call once, which fails the transfers in progress. */
    @Override
    public void close() {
        isClosed = true;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            pendingCleanups.forEach(cleanup -> executor.execute(() -> {
                if (!tryCleanup(cleanup)) {
                    LOGGER.warning("Stopping without the cleanup of a COPY or MOVE in the account " + cleanup.owner());
                }
            }));
        }
    }

    /** After {@link StagingFolders#MAX_IDLE_TIME}, a claim has expired, and any server deletes a staging folder. */
    private void retryCleanup(Cleanup cleanup) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            do {
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            } while (!isClosed
                    && !tryCleanup(cleanup)
                    && stopwatch.elapsed().compareTo(StagingFolders.MAX_IDLE_TIME) < 0);
        } finally {
            failedCleanups.remove(cleanup);
            pendingCleanups.remove(cleanup);
        }
    }

    /** Returns false if {@code cleanup} needs a retry. A refusal means that its folder has been deleted or reset. */
    private boolean tryCleanup(Cleanup cleanup) {
        AccountGroup group = new AccountGroup(client, cleanup.owner(), storage, this);
        try {
            long nextUid;
            do {
                nextUid = group.callProcedure(cleanup.call().toBuilder()).getNextUid();
            } while (nextUid != 0);
        } catch (KopraException exception) {
            if (exception.getError().getRefusalCode().isEmpty()) {
                LOGGER.log(Level.FINE, "A cleanup call failed in the group " + group.getGroupId(), exception);
                return false;
            }
        }
        pendingCleanups.remove(cleanup);
        return true;
    }
}

package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.api.KopraException;
import io.kopra.client.Watch;
import io.kopra.mailstore.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.message.response.ContinuationResponse;
import org.jspecify.annotations.Nullable;

/**
 * IDLE. The connection's thread only waits for DONE, while a second thread owns the session's state: it synchronizes the
 * selected folder whenever a watch reports a commit in the account.
 */
final class IdleCommand {
    private static final Logger LOGGER = Logger.getLogger(IdleCommand.class.getName());

    /** Keeps the connection's entry in a NAT table. */
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofMinutes(2);

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_LINE_BYTES = 1_024;

    private final CommandContext context;
    private final Semaphore wakeups = new Semaphore(0);
    private volatile boolean isDone;
    private @Nullable Watch watch;

    IdleCommand(CommandContext context) {
        this.context = context;
    }

    StatusResponse runUntilDone(ImapRequest request, @Nullable SelectedFolder selected) throws IOException {
        context.writer().respond(new ContinuationResponse(HumanReadableText.IDLING));
        context.writer().flush();
        Thread reporter = selected == null ? null : Thread.startVirtualThread(() -> reportUntilDone(selected));
        try {
            byte[] line = new byte[MAX_LINE_BYTES];
            if (!new String(line, 0, context.connection().readLine(line), US_ASCII)
                    .strip()
                    .equalsIgnoreCase("DONE")) {
                return Responses.STATUS.taggedBad(
                        request.getTag(), request.getCommand(), Responses.createText("expected DONE"));
            }
            return Responses.createOk(request, null);
        } finally {
            isDone = true;
            wakeups.release();
            if (reporter != null) {
                Uninterruptibles.joinUninterruptibly(reporter);
            }
        }
    }

    private void reportUntilDone(SelectedFolder selected) {
        try {
            while (!isDone) {
                wakeups.drainPermits();
                if (context.isLoginRevoked().getAsBoolean()) {
                    context.writer().respond(Responses.createBye(CommandContext.LOGIN_REVOKED));
                    context.writer().flush();
                    context.connection().abortConnection();
                    return;
                }
                boolean isSynchronized = reportChanges(selected);
                context.writer().flush();
                if (!isDone
                        && !Uninterruptibles.tryAcquireUninterruptibly(
                                wakeups, isSynchronized ? KEEPALIVE_INTERVAL : RETRY_DELAY)
                        && isSynchronized) {
                    context.writer().respond(Responses.STATUS.untaggedOk(HumanReadableText.HEARTBEAT));
                }
            }
        } catch (RuntimeException exception) {
            LOGGER.log(
                    exception instanceof KopraException || exception instanceof UncheckedIOException
                            ? Level.FINE
                            : Level.SEVERE,
                    "IDLE ended",
                    exception);
            context.connection().abortConnection();
        } finally {
            if (watch != null) {
                watch.close();
            }
        }
    }

    /** Returns false if the account is unavailable. */
    private boolean reportChanges(SelectedFolder selected) {
        context.accounts().beginCommand(context.getUser());
        try {
            selected.getAccount().contents().releaseDownload();
            selected.synchronizeFolder();
            selected.reportChanges(/* allowsExpunges= */ true);
            if (watch == null || watch.getCompletion().isDone()) {
                watch = selected.getAccount().group().watchCommits(wakeups::release);
                var _ = watch.getCompletion()
                        .whenCompleteAsync(
                                (_, _) -> wakeups.release(),
                                CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
            }
            return true;
        } catch (KopraException exception) {
            if (!Refusal.FOLDER_CHANGED.isCauseOf(exception)) {
                return false;
            }
            context.writer().respond(Responses.createBye(exception.getError().getMessage()));
            context.writer().flush();
            throw exception;
        } finally {
            context.accounts().endCommand(context.getUser());
        }
    }
}

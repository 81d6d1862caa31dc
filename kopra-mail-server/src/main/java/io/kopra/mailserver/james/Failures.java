package io.kopra.mailserver.james;

import io.kopra.api.KopraException;
import io.kopra.mailstore.Refusal;
import org.apache.james.mailbox.exception.InsufficientRightsException;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.exception.MailboxExistsException;
import org.apache.james.mailbox.exception.MailboxNotFoundException;
import org.apache.james.mailbox.exception.OverQuotaException;
import org.apache.james.mailbox.store.transaction.Mapper;
import reactor.core.publisher.Mono;

/** Translates Kopra's errors into the exceptions that James expects. */
final class Failures {
    private Failures() {}

    static <T> T runCall(Mapper.Transaction<T> call) throws MailboxException {
        try {
            return call.run();
        } catch (KopraException exception) {
            throw translateFailure(exception);
        }
    }

    static <T> Mono<T> deferCall(Mapper.Transaction<T> call) {
        return Mono.fromCallable(() -> runCall(call));
    }

    static MailboxException translateFailure(KopraException exception) {
        String message = exception.getError().getMessage();
        if (Refusal.FOLDER_NOT_FOUND.isCauseOf(exception) || Refusal.FOLDER_CHANGED.isCauseOf(exception)) {
            return new MailboxNotFoundException(message);
        }
        if (Refusal.FOLDER_EXISTS.isCauseOf(exception)) {
            return new MailboxExistsException(message);
        }
        if (Refusal.RIGHT_MISSING.isCauseOf(exception)) {
            return new InsufficientRightsException(message);
        }
        if (Refusal.OVER_QUOTA.isCauseOf(exception)) {
            return new OverQuotaException(message, null, null);
        }
        return new MailboxException(exception.getMessage(), exception);
    }
}

package io.kopra.mailserver.imap;

import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.net.Connection;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.message.StatusDataItems;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.ImapProcessor;
import org.apache.james.imap.main.DeniedAccessOnSharedMailboxException;
import org.apache.james.imap.main.PathConverter;
import org.apache.james.imap.message.request.StatusRequest;
import org.apache.james.imap.processor.EnableProcessor;
import org.apache.james.mailbox.SubscriptionManager;
import org.apache.james.mailbox.model.MailboxPath;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Sinks;

/** What the commands of one connection share. */
record CommandContext(
        Connection connection,
        SocketSession session,
        ResponseWriter writer,
        SessionAccounts accounts,
        SubscriptionManager subscriptions,
        ImapProcessor processor,
        BooleanSupplier isLoginRevoked) {
    static final String LOGIN_REVOKED = "The user has been removed, or has another password";

    /** Returns the empty string before authentication. */
    String getUser() {
        return Conversions.encodeOwner(session.getUserName());
    }

    MailAccount getOwnAccount() {
        return accounts.getAccount(getUser());
    }

    MailboxPath parsePath(String mailboxName) {
        return PathConverter.Factory.DEFAULT.forSession(session).buildFullPath(mailboxName);
    }

    /** Returns null unless {@code mailboxName} is a name in the user's own account. */
    @Nullable
    FolderPath findOwnPath(String mailboxName) {
        try {
            MailboxPath path = parsePath(mailboxName);
            return path.belongsTo(session.getMailboxSession()) ? Conversions.encodePath(path) : null;
        } catch (DeniedAccessOnSharedMailboxException | IllegalArgumentException _) {
            return null;
        }
    }

    /** RFC 4315 reveals the UIDs of new messages only to a user who may read the folder {@code path}. */
    boolean hasReadRight(MailboxPath path) {
        if (path.belongsTo(session.getMailboxSession())) {
            return true;
        }
        MailAccount account = accounts.getAccount(Conversions.encodeOwner(path.getUser()));
        Folder folder = account.folders().findFolder(Conversions.encodePath(path));
        return folder != null && account.group().getRights().hasRights(folder, FolderRights.READ);
    }

    boolean isCondstoreEnabled() {
        return EnableProcessor.getEnabledCapabilities(session).contains(ImapConstants.SUPPORTS_CONDSTORE);
    }

    /** Items that need a scan of the messages are read at the same position as the folder's counts. */
    StatusResponse runStatus(StatusRequest request) {
        StatusDataItems items = request.getStatusDataItems();
        if (items.isSize() || items.isDeleted() || items.isDeletedStorage()) {
            MailboxPath path = parsePath(request.getMailboxName());
            MailAccount account = accounts.getAccount(Conversions.encodeOwner(path.getUser()));
            if (account.folders().findFolder(Conversions.encodePath(path)) != null) {
                return account.group().runAtOnePosition(() -> runJamesProcessor(request));
            }
        }
        return runJamesProcessor(request);
    }

    StatusResponse runJamesProcessor(ImapRequest request) {
        return runJamesProcessor(request, Optional::of);
    }

    /** Sends the untagged responses through {@code rewriter}, which may drop one, and returns the tagged one without sending it. */
    StatusResponse runJamesProcessor(
            ImapRequest request, Function<ImapResponseMessage, Optional<ImapResponseMessage>> rewriter) {
        List<StatusResponse> taggedResponses = new ArrayList<>();
        // James's FETCH never completes if its responder throws, so the exception must also end the wait.
        Sinks.Empty<Void> responderFailure = Sinks.empty();
        ImapProcessor.Responder responder = new ImapProcessor.Responder() {
            @Override
            public void respond(ImapResponseMessage response) {
                if (response instanceof StatusResponse status && status.getTag() != null) {
                    taggedResponses.add(status);
                } else {
                    try {
                        rewriter.apply(response).ifPresent(writer::respond);
                    } catch (RuntimeException exception) {
                        var _ = responderFailure.tryEmitError(exception);
                        throw exception;
                    }
                }
            }

            @Override
            public void flush() {
                writer.flush();
            }
        };
        Mono.firstWithSignal(responderFailure.asMono(), processor.processReactive(request, responder, session))
                .block();
        if (!taggedResponses.isEmpty()
                && taggedResponses.getFirst().getServerResponseType() == StatusResponse.Type.OK) {
            return taggedResponses.getFirst();
        }
        // James's response to a failure does not name the cause.
        accounts.rethrowFailure();
        // James answers nothing to a CREATE whose name is empty, or is created concurrently.
        return taggedResponses.isEmpty()
                ? Responses.createNo(request.getTag(), "CANNOT", "The command had no effect")
                : taggedResponses.getFirst();
    }
}

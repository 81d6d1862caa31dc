package io.kopra.mailserver.imap;

import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.ImapLineHandler;
import org.apache.james.imap.api.process.ImapProcessor;
import org.apache.james.mailbox.exception.MailboxException;
import reactor.core.Exceptions;
import reactor.core.publisher.Mono;

/**
 * Responds to the commands before authentication. James marks a session as authenticated before it reads the INBOX, and
 * answers a failure of that read with no response code, which clients take for a wrong password.
 */
record LoginResponder(CommandContext context, ImapRequest request) implements ImapProcessor.Responder {
    void processRequest() {
        SocketSession session = context.session();
        context.processor().process(request, this, session);
        ImapLineHandler handler = session.getLineHandler();
        if (handler != null) {
            // James does not catch that failure in the second step of AUTHENTICATE.
            session.pushLineHandler((_, line) -> Mono.from(handler.onLine(session, line))
                    .onErrorResume(
                            failure -> Exceptions.unwrap(failure) instanceof MailboxException,
                            _ -> Mono.fromRunnable(this::refuseLogin)));
        }
    }

    @Override
    public void respond(ImapResponseMessage response) {
        if (response instanceof StatusResponse status
                && status.getServerResponseType() == StatusResponse.Type.NO
                && context.session().getState() == ImapSessionState.AUTHENTICATED) {
            refuseLogin();
        } else {
            context.writer().respond(response);
        }
    }

    @Override
    public void flush() {
        context.writer().flush();
    }

    private void refuseLogin() {
        context.session().popLineHandler();
        context.session().enterState(ImapSessionState.NON_AUTHENTICATED, null);
        context.session().setMailboxSession(null);
        context.writer().respond(Responses.createNo(request.getTag(), "UNAVAILABLE", "The account cannot be read now"));
    }
}

package io.kopra.mailserver.imap;

import io.kopra.mailserver.net.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.process.ImapLineHandler;
import org.apache.james.imap.api.process.ImapSession;
import org.apache.james.imap.api.process.SelectedMailbox;
import org.apache.james.protocols.api.OidcSASLConfiguration;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/** The state of a connection that James's processors read and change. */
final class SocketSession implements ImapSession {
    private final SessionId sessionId = SessionId.generate();
    private final Connection connection;
    private final Map<String, @Nullable Object> attributes = new HashMap<>();
    private ImapSessionState state = ImapSessionState.NON_AUTHENTICATED;
    private @Nullable SelectedMailbox selectedMailbox;
    private @Nullable ImapLineHandler lineHandler;

    SocketSession(Connection connection) {
        this.connection = connection;
    }

    /** Returns the handler of an AUTHENTICATE that awaits the client's next line. */
    @Nullable
    ImapLineHandler getLineHandler() {
        return lineHandler;
    }

    @Override
    public SessionId sessionId() {
        return sessionId;
    }

    @Override
    public ImapSessionState getState() {
        return state;
    }

    @Override
    public void authenticated() {
        state = ImapSessionState.AUTHENTICATED;
    }

    @Override
    public Mono<Void> selected(SelectedMailbox mailbox) {
        return Mono.fromRunnable(() -> enterState(ImapSessionState.SELECTED, mailbox));
    }

    @Override
    public Mono<Void> deselect() {
        return Mono.fromRunnable(() -> enterState(ImapSessionState.AUTHENTICATED, null));
    }

    @Override
    public Mono<Void> logout() {
        return Mono.fromRunnable(() -> enterState(ImapSessionState.LOGOUT, null));
    }

    void enterState(ImapSessionState newState, @Nullable SelectedMailbox newMailbox) {
        if (selectedMailbox != null) {
            selectedMailbox.deselect().block();
        }
        state = newState;
        selectedMailbox = newMailbox;
    }

    @Override
    public @Nullable SelectedMailbox getSelected() {
        return selectedMailbox;
    }

    @Override
    public @Nullable Object getAttribute(String key) {
        return attributes.get(key);
    }

    @Override
    public void setAttribute(String key, @Nullable Object value) {
        attributes.put(key, value);
    }

    @Override
    public boolean startTLS(Runnable sendResponse) {
        sendResponse.run();
        try {
            connection.startTls();
            return true;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public boolean isTLSActive() {
        return connection.isTlsActive();
    }

    @Override
    public boolean supportStartTLS() {
        return connection.canStartTls() && state == ImapSessionState.NON_AUTHENTICATED;
    }

    @Override
    public boolean isSSLRequired() {
        return connection.isTlsRequired();
    }

    @Override
    public Optional<SSLSession> getSSLSession() {
        return connection.getTlsSession();
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
        return connection.getRemoteAddress();
    }

    @Override
    public void pushLineHandler(ImapLineHandler handler) {
        lineHandler = handler;
    }

    @Override
    public void popLineHandler() {
        lineHandler = null;
    }

    @Override
    public boolean isPlainAuthEnabled() {
        return true;
    }

    @Override
    public boolean supportsOAuth() {
        return false;
    }

    @Override
    public Optional<OidcSASLConfiguration> oidcSaslConfiguration() {
        return Optional.empty();
    }

    @Override
    public boolean isCompressionSupported() {
        return false;
    }

    @Override
    public boolean isCompressionActive() {
        return false;
    }

    @Override
    public boolean startCompression(Runnable sendResponse) {
        return false;
    }

    /** {@link Connection#startTls} discards injected commands. */
    @Override
    public boolean needsCommandInjectionDetection() {
        return false;
    }

    @Override
    public void startDetectingCommandInjection() {}

    @Override
    public void stopDetectingCommandInjection() {}

    @Override
    public void schedule(Runnable task, Duration delay) {
        throw new UnsupportedOperationException(
                "Only James's IDLE and FETCH cache schedule tasks, and neither is in use");
    }
}

package io.kopra.mailserver.lmtp;

import io.kopra.mailserver.net.Connection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.apache.james.protocols.api.AbstractProtocolTransport;
import org.apache.james.protocols.api.ProtocolSession;
import org.apache.james.protocols.api.handler.LineHandler;

/** Sends the responses of James's command handlers to a {@link Connection}. */
final class LmtpTransport extends AbstractProtocolTransport {
    private final Connection connection;
    private boolean isClosed;

    LmtpTransport(Connection connection) {
        this.connection = connection;
    }

    Connection getConnection() {
        return connection;
    }

    @Override
    protected void writeToClient(byte[] bytes, ProtocolSession session, boolean startsTls) {
        writeToClient(new ByteArrayInputStream(bytes), session, startsTls);
    }

    @Override
    protected void writeToClient(InputStream input, ProtocolSession session, boolean startsTls) {
        try {
            input.transferTo(connection.getOutput());
            connection.getOutput().flush();
            if (startsTls) {
                connection.startTls();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    protected void close() {
        isClosed = true;
    }

    @Override
    public boolean isReadable() {
        return !isClosed;
    }

    /** The connection is read only between commands. */
    @Override
    public void setReadable(boolean isReadable) {}

    /** James pushes a handler only to discard input after QUIT, because {@link DataCommand} reads its own lines. */
    @Override
    public void pushLineHandler(LineHandler<? extends ProtocolSession> handler, ProtocolSession session) {}

    @Override
    public void popLineHandler() {}

    @Override
    public InetSocketAddress getRemoteAddress() {
        return connection.getRemoteAddress();
    }

    @Override
    public InetSocketAddress getLocalAddress() {
        return connection.getLocalAddress();
    }

    @Override
    public String getId() {
        return getRemoteAddress().toString();
    }

    @Override
    public boolean isTLSStarted() {
        return connection.isTlsActive();
    }

    @Override
    public boolean isStartTLSSupported() {
        return connection.canStartTls();
    }

    @Override
    public Optional<SSLSession> getSSLSession() {
        return connection.getTlsSession();
    }

    @Override
    public boolean isProxyRequired() {
        return false;
    }
}

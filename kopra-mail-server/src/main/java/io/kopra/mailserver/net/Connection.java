package io.kopra.mailserver.net;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.UnsynchronizedBufferedInputStream;
import org.jspecify.annotations.Nullable;

/** A client's socket with buffered streams, which change when TLS starts. One thread may read while another writes. */
public final class Connection implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 << 10;

    private final Socket plainSocket;
    private final @Nullable SSLContext tlsContext;
    private final boolean isTlsRequired;
    private Socket socket;
    private InputStream input;
    private OutputStream output;

    Connection(Socket plainSocket, @Nullable SSLContext tlsContext, boolean isTlsRequired) throws IOException {
        this.plainSocket = plainSocket;
        this.tlsContext = tlsContext;
        this.isTlsRequired = isTlsRequired;
        plainSocket.setTcpNoDelay(true);
        plainSocket.setKeepAlive(true);
        useSocket(plainSocket);
    }

    public InputStream getInput() {
        return input;
    }

    public OutputStream getOutput() {
        return output;
    }

    /**
     * Reads through the next LF, or until {@code buffer} is full, and returns the byte count.
     *
     * @throws EOFException if the client has closed the connection
     */
    public int readLine(byte[] buffer) throws IOException {
        int length = 0;
        while (length < buffer.length && (length == 0 || buffer[length - 1] != '\n')) {
            buffer[length++] = (byte) readByte();
        }
        return length;
    }

    public int readByte() throws IOException {
        int value = input.read();
        if (value < 0) {
            throw new EOFException("The client has closed the connection");
        }
        return value;
    }

    public void setReadTimeout(Duration timeout) throws IOException {
        socket.setSoTimeout((int) timeout.toMillis());
    }

    public InetSocketAddress getRemoteAddress() {
        return (InetSocketAddress) plainSocket.getRemoteSocketAddress();
    }

    public InetSocketAddress getLocalAddress() {
        return (InetSocketAddress) plainSocket.getLocalSocketAddress();
    }

    public boolean isTlsRequired() {
        return isTlsRequired;
    }

    public boolean isTlsActive() {
        return socket instanceof SSLSocket;
    }

    public boolean canStartTls() {
        return tlsContext != null && !isTlsActive();
    }

    public Optional<SSLSession> getTlsSession() {
        return socket instanceof SSLSocket tlsSocket ? Optional.of(tlsSocket.getSession()) : Optional.empty();
    }

    /** Discards buffered input, so that no command sent as plain text runs inside the TLS session. */
    public void startTls() throws IOException {
        output.flush();
        useSocket(Objects.requireNonNull(tlsContext)
                .getSocketFactory()
                .createSocket(plainSocket, null, /* autoClose= */ true));
    }

    /** Makes the connection's reads and writes fail. Any thread may call it, and it does not block. */
    public void abortConnection() {
        IOUtils.closeQuietly(plainSocket);
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(output, socket);
    }

    private void useSocket(Socket newSocket) throws IOException {
        socket = newSocket;
        input = new UnsynchronizedBufferedInputStream.Builder()
                .setInputStream(newSocket.getInputStream())
                .setBufferSize(BUFFER_BYTES)
                .get();
        output = new BufferedOutputStream(newSocket.getOutputStream(), BUFFER_BYTES);
    }
}

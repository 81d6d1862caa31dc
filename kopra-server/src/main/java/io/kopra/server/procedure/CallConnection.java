package io.kopra.server.procedure;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/** One end of a connection between a node and its child process, for one call at a time. Any thread may send. */
final class CallConnection implements Closeable {
    private final InputStream input;
    private final OutputStream output;

    CallConnection(SocketChannel channel) {
        input = new BufferedInputStream(Channels.newInputStream(channel));
        output = Channels.newOutputStream(channel);
    }

    synchronized void sendMessage(MessageLite message) throws IOException {
        message.writeDelimitedTo(output);
    }

    <T> T receiveMessage(Parser<T> parser) throws IOException {
        T message = parser.parseDelimitedFrom(input);
        if (message == null) {
            throw new EOFException("The other process has closed the connection");
        }
        return message;
    }

    @Override
    public void close() {
        try {
            output.close();
        } catch (IOException _) {
            // Linux releases the descriptor even if close fails.
        }
    }
}

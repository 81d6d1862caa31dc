package io.kopra.junit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reserves loopback ports until the JVM exits, for servers that must know their address before they listen.
 *
 * <p>A reservation is a bound socket that never listens. Linux then assigns its port to no other socket, refuses
 * connections to it, and lets a server with {@code SO_REUSEADDR} listen on it, also after a restart.
 */
public final class TestPorts {
    /** Keeps the sockets reachable, since the garbage collector would close them. */
    private static final Queue<Socket> RESERVATIONS = new ConcurrentLinkedQueue<>();

    private TestPorts() {}

    public static int reservePort() {
        Socket socket = new Socket();
        RESERVATIONS.add(socket);
        try {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return socket.getLocalPort();
    }

    /** Returns {@code host:port} of a new reservation. */
    public static String reserveAddress() {
        return "127.0.0.1:" + reservePort();
    }
}

package io.kopra.client.config;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** Network addresses in the form {@code host:port}. */
public final class Addresses {
    private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9.:-]+");

    private Addresses() {}

    /** Returns the unresolved address, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String address) {
        try {
            HostAndPort parsed = HostAndPort.fromString(address).requireBracketsForIPv6();
            if (!HOST_PATTERN.matcher(parsed.getHost()).matches() || parsed.getPortOrDefault(0) == 0) {
                throw new IllegalArgumentException("Invalid host or port");
            }
            return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "expected host:port with a port from 1 to 65535, found '" + address + "'", exception);
        }
    }
}

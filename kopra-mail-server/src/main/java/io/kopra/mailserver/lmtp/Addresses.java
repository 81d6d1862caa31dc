package io.kopra.mailserver.lmtp;

import java.util.Set;

/** The addresses that receive mail. */
public interface Addresses {
    /**
     * The current addresses, in lower case.
     *
     * @param isComplete false if the source is unreadable or may be half written, so that another address may exist
     */
    record Listing(Set<String> addresses, boolean isComplete) {}

    Listing listAddresses();
}

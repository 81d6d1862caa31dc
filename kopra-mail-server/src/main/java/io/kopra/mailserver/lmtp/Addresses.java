package io.kopra.mailserver.lmtp;

import java.util.Set;

/** The addresses that receive mail. */
public interface Addresses {
    /**
     * The current addresses, in lower case.
     *
     * @param missingAddresses were listed since the last complete listing, and may return
     * @param isComplete false if the source is unreadable or may be half written, so that another address may exist
     */
    record Listing(Set<String> addresses, Set<String> missingAddresses, boolean isComplete) {}

    Listing listAddresses();
}

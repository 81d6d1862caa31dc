package io.kopra.core.queue;

import java.util.ArrayDeque;

/** What the senders of one certificate's messages use of a node's delivery capacity, and those of them that wait for a turn. */
final class DeliveryShare {
    /** The key id of a sender whose messages are not yet listed, and of messages from below cluster version 3. */
    static final long UNKNOWN_KEY_ID = 0;

    final long keyId;
    final ArrayDeque<Sender> queuedSenders = new ArrayDeque<>();
    int senderCount;
    int streamCount;

    /** The deliveries in flight, and the streams whose payloads are being read. */
    int deliveryCount;

    DeliveryShare(long keyId) {
        this.keyId = keyId;
    }
}

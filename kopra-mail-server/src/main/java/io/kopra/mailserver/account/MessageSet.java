package io.kopra.mailserver.account;

import io.kopra.mailstore.proto.UidInterval;
import java.util.List;

/**
 * The messages of a COPY or MOVE.
 *
 * @param expectedCount if it is not 0, the command fails if fewer of the messages exist
 */
public record MessageSet(List<UidInterval> uids, int expectedCount) {
    /** Omits the messages that do not exist, as a command with UIDs does. */
    public MessageSet(List<UidInterval> uids) {
        this(uids, 0);
    }
}

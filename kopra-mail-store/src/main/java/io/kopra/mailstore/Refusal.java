package io.kopra.mailstore;

import io.kopra.api.KopraException;
import io.kopra.api.ProcedureRefusedException;

/** The refusal codes of {@link AccountProcedure}. */
public enum Refusal {
    /** No folder has the path. */
    FOLDER_NOT_FOUND,
    /** No folder has the id, or its UIDVALIDITY or path is not the expected one. */
    FOLDER_CHANGED,
    FOLDER_EXISTS,
    /** The ACL of a shared folder does not allow the command. */
    RIGHT_MISSING,
    OVER_QUOTA,

    /** The call's UIDs have fewer messages than {@code expected_message_count}. */
    MESSAGE_EXPUNGED,

    /** A MOVE to another account has claimed one of the messages. */
    MESSAGE_CLAIMED,

    /** A MOVE to another account has exceeded the duration of its claim. */
    CLAIM_EXPIRED,
    /** A new UIDVALIDITY needs the group's token in {@code observed_reset_token}, and a later {@code wall_millis}. */
    TOO_EARLY;

    public boolean isCauseOf(KopraException exception) {
        return exception.getError().getRefusalCode().equals(name());
    }

    public ProcedureRefusedException createException(String message) {
        return new ProcedureRefusedException(name(), message);
    }
}

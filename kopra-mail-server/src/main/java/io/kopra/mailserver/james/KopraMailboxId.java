package io.kopra.mailserver.james;

import org.apache.james.mailbox.model.MailboxId;

/** Contains the owner, because James looks a mailbox up by its id alone. */
public record KopraMailboxId(String owner, long folderId) implements MailboxId {
    /** Returns only characters that RFC 8474 allows in a MAILBOXID. */
    @Override
    public String serialize() {
        return "F" + Long.toHexString(folderId);
    }
}

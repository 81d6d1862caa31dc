package io.kopra.mail;

import static io.kopra.mail.AccountKeys.createBodyKey;
import static io.kopra.mail.AccountKeys.createLocationKey;
import static io.kopra.mail.AccountKeys.createSummaryKey;
import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.ByteString;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Change.Kind;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.DueItem;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MailBatch;
import io.kopra.mail.proto.MessageLocation;
import io.kopra.mail.proto.MoveRequest;
import io.kopra.mail.proto.SendRequest;
import io.kopra.mail.proto.SetFlagsRequest;
import io.kopra.mail.proto.SummaryRow;
import org.jspecify.annotations.Nullable;

/**
 * The transactions on a user's messages. Each returns the change that it logged, or {@link #NO_CHANGE} if another device
 * has already deleted the message.
 */
public final class Mailbox {
    /** The standard folders. Any other id is a folder of the user's own. */
    public static final int INBOX = 0;

    public static final int SENT = 1;
    public static final int ARCHIVE = 2;

    /** A move to it normally has {@code expiry_millis}. The folder alone deletes nothing. */
    public static final int TRASH = Integer.MAX_VALUE;

    public static final int FLAG_SEEN = 1;
    public static final int FLAG_ANSWERED = 2;
    public static final int FLAG_STARRED = 4;

    public static final Change NO_CHANGE = Change.getDefaultInstance();

    private Mailbox() {}

    public static Change deliverMessage(Transaction transaction, Mail mail) {
        AccountUpdate account = new AccountUpdate(transaction);
        IndexEntry entry = addMessage(transaction, account, INBOX, 0, mail);
        return account.finishWithChange(entry.describeChange(Kind.MESSAGE_DELIVERED));
    }

    /** Delivers all messages of {@code batch}, and returns the last change. */
    public static Change importMessages(Transaction transaction, MailBatch batch) {
        AccountUpdate account = new AccountUpdate(transaction);
        Change lastChange = NO_CHANGE;
        for (Mail mail : batch.getMailsList()) {
            IndexEntry entry = addMessage(transaction, account, INBOX, 0, mail);
            lastChange = account.appendChange(entry.describeChange(Kind.MESSAGE_DELIVERED));
        }
        account.writeAccount();
        return lastChange;
    }

    /** Stores the sender's copy, and queues a delivery that each receiver applies exactly once, or keeps as a dead letter. */
    public static Change sendMessage(Transaction transaction, SendRequest request) {
        transaction.enqueueMessage(
                Actions.DELIVER_MESSAGE.createMessage(request.getReceiverIdsList(), request.getMail()));
        AccountUpdate account = new AccountUpdate(transaction);
        IndexEntry entry = addMessage(transaction, account, SENT, FLAG_SEEN, request.getMail());
        return account.finishWithChange(entry.describeChange(Kind.MESSAGE_SENT));
    }

    /** Replaces the flags of a message. */
    public static Change setFlags(Transaction transaction, SetFlagsRequest request) {
        if (request.hasSyncToken()) {
            ChangeLog.requireValidToken(transaction, request.getSyncToken());
        }
        IndexEntry entry = findMessage(transaction, request.getUid());
        if (entry == null) {
            return NO_CHANGE;
        }
        AccountUpdate account = new AccountUpdate(transaction);
        IndexEntry flagged = entry.withFlags(request.getFlags());
        entry.removeFromFolder(transaction, account);
        flagged.addToFolder(transaction, account);
        return account.finishWithChange(flagged.describeChange(Kind.MESSAGE_FLAGGED));
    }

    public static Change moveMessage(Transaction transaction, MoveRequest request) {
        if (request.hasSyncToken()) {
            ChangeLog.requireValidToken(transaction, request.getSyncToken());
        }
        IndexEntry entry = findMessage(transaction, request.getUid());
        if (entry == null) {
            return NO_CHANGE;
        }
        AccountUpdate account = new AccountUpdate(transaction);
        IndexEntry moved = new IndexEntry(request.getFolderId(), request.getExpiryMillis(), entry.summary());
        entry.removeFromFolder(transaction, account);
        moved.addToFolder(transaction, account);
        moved.writeLocation(transaction);
        entry.cancelExpiry(transaction);
        if (moved.expiryMillis() != 0) {
            long uid = request.getUid();
            Actions.scheduleItem(
                    transaction, createLocationKey(uid), Actions.EXPIRE_MESSAGE, uid, moved.expiryMillis());
        }
        return account.finishWithChange(moved.describeChange(Kind.MESSAGE_MOVED));
    }

    public static Change deleteMessage(Transaction transaction, DeleteRequest request) {
        if (request.hasSyncToken()) {
            ChangeLog.requireValidToken(transaction, request.getSyncToken());
        }
        IndexEntry entry = findMessage(transaction, request.getItemId());
        return entry == null ? NO_CHANGE : removeMessage(transaction, entry);
    }

    /** The handler of an expiry's timer. */
    static Change expireMessage(Transaction transaction, DueItem item) {
        IndexEntry entry = findMessage(transaction, item.getItemId());
        return entry == null || entry.expiryMillis() != item.getDueMillis()
                ? NO_CHANGE
                : removeMessage(transaction, entry);
    }

    private static Change removeMessage(Transaction transaction, IndexEntry entry) {
        long uid = entry.summary().getUid();
        AccountUpdate account = new AccountUpdate(transaction);
        entry.cancelExpiry(transaction);
        entry.removeFromFolder(transaction, account);
        transaction.deleteRow(createLocationKey(uid));
        transaction.deleteRow(createBodyKey(uid));
        return account.finishWithChange(entry.describeChange(Kind.MESSAGE_DELETED));
    }

    private static IndexEntry addMessage(
            Transaction transaction, AccountUpdate account, int folderId, int flags, Mail mail) {
        long uid = account.allocateUid();
        IndexEntry entry = new IndexEntry(
                folderId,
                0,
                SummaryRow.newBuilder()
                        .setUid(uid)
                        .setFlags(flags)
                        .setEncodedEnvelope(mail.getEnvelope().toByteString())
                        .build());
        transaction.putValue(createBodyKey(uid), mail.getBody());
        entry.addToFolder(transaction, account);
        entry.writeLocation(transaction);
        return entry;
    }

    private static @Nullable IndexEntry findMessage(ReadTransaction transaction, long uid) {
        ByteString locationValue = transaction.getValue(createLocationKey(uid));
        if (locationValue == null) {
            return null;
        }
        MessageLocation location = parseValue(MessageLocation.parser(), locationValue);
        int folderId = location.getFolderId();
        ByteString summary = transaction.getValue(createSummaryKey(folderId, uid));
        return new IndexEntry(folderId, location.getExpiryMillis(), parseValue(SummaryRow.parser(), summary));
    }

    /** A message in a folder. A transaction commits only its last write of each row. */
    private record IndexEntry(int folderId, long expiryMillis, SummaryRow summary) {
        IndexEntry withFlags(int flags) {
            return new IndexEntry(
                    folderId, expiryMillis, summary.toBuilder().setFlags(flags).build());
        }

        void addToFolder(Transaction transaction, AccountUpdate account) {
            transaction.putValue(createSummaryKey(folderId, summary.getUid()), summary.toByteString());
            account.countMessage(folderId, summary.getFlags(), 1);
        }

        void removeFromFolder(Transaction transaction, AccountUpdate account) {
            transaction.deleteRow(createSummaryKey(folderId, summary.getUid()));
            account.countMessage(folderId, summary.getFlags(), -1);
        }

        void writeLocation(Transaction transaction) {
            MessageLocation location = MessageLocation.newBuilder()
                    .setFolderId(folderId)
                    .setExpiryMillis(expiryMillis)
                    .build();
            transaction.putValue(createLocationKey(summary.getUid()), location.toByteString());
        }

        void cancelExpiry(Transaction transaction) {
            if (expiryMillis != 0) {
                transaction.cancelCall(createLocationKey(summary.getUid()));
            }
        }

        Change.Builder describeChange(Kind kind) {
            return Change.newBuilder()
                    .setKind(kind)
                    .setItemId(summary.getUid())
                    .setFolderId(folderId)
                    .setFlags(summary.getFlags());
        }
    }
}

package io.kopra.mail;

import static io.kopra.mail.AccountKeys.ACCOUNT_KEY;
import static io.kopra.mail.AccountKeys.createChangePageKey;
import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.Empty;
import io.kopra.api.Transaction;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.AccountRow;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.ChangePageRow;
import io.kopra.mail.proto.FolderCounts;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One transaction's update of the account row: the next UID, the folder counts and the end of the change log. Keeping
 * them in one row makes the bookkeeping of an action one get and one put.
 */
final class AccountUpdate {
    static final int CHANGES_PER_PAGE = 16;
    static final int MAX_FOLDERS = 1_000;

    /** After a reset, UIDs and sequence numbers have {@code uid_validity} above this many bits. */
    private static final int COUNTER_BITS = 31;

    /** The first UID after a reset has the millisecond above this many bits of the reset token. */
    private static final int TOKEN_BITS = 20;

    private final Transaction transaction;
    private final AccountRow.Builder account;

    AccountUpdate(Transaction transaction) {
        this.transaction = transaction;
        this.account = parseValue(AccountRow.parser(), transaction.getValue(ACCOUNT_KEY)).toBuilder();
        if (account.getResetToken() != transaction.getResetToken()) {
            appendReset(transaction.getResetToken());
        }
    }

    /**
     * Returns whether the change log of {@code account} precedes {@code resetToken}. An absent account has no log, and writing
     * its row would recreate a deleted group, so its first action logs the reset.
     */
    static boolean needsReset(Account account, long resetToken) {
        return account.getChangeCount() > 0 && account.getResetToken() != resetToken;
    }

    /** Logs the reset that a restore or rollback of the group requires, unless an earlier action has. */
    static Empty logPendingReset(Transaction transaction, Empty argument) {
        Account account = parseValue(Account.parser(), transaction.getValue(ACCOUNT_KEY));
        if (needsReset(account, transaction.getResetToken())) {
            new AccountUpdate(transaction).writeAccount();
        }
        return argument;
    }

    long allocateUid() {
        account.setLastUid(account.getLastUid() + 1);
        return account.getLastUid();
    }

    /** Adds a message to the counts of a folder if {@code delta} is 1, and removes it if it is -1. */
    void countMessage(int folderId, int flags, int delta) {
        int index = findOrAddFolder(folderId);
        FolderCounts counts = addToCounts(account.getFolders(index), flags, delta);
        if (counts.getMessageCount() == 0) {
            account.removeFolders(index);
        } else {
            account.setFolders(index, counts);
        }
    }

    static FolderCounts addToCounts(FolderCounts counts, int flags, int delta) {
        return counts.toBuilder()
                .setMessageCount(counts.getMessageCount() + delta)
                .setUnreadCount(counts.getUnreadCount() + ((flags & Mailbox.FLAG_SEEN) == 0 ? delta : 0))
                .build();
    }

    /** Numbers a change and appends it to the log. A full page moves to a row of its own. */
    Change appendChange(Change.Builder unnumberedChange) {
        long sequence = account.getChangeCount() + 1;
        Change change = unnumberedChange
                .setSequence(sequence)
                .setTag(ThreadLocalRandom.current().nextInt())
                .build();
        account.setChangeCount(sequence).addEncodedChanges(change.toByteString());
        if (sequence % CHANGES_PER_PAGE == 0) {
            writePage();
            account.setPreviousTag(change.getTag());
        }
        return change;
    }

    /** Appends the transaction's last change and writes the account row. */
    Change finishWithChange(Change.Builder unnumberedChange) {
        Change change = appendChange(unnumberedChange);
        writeAccount();
        return change;
    }

    void writeAccount() {
        transaction.putValue(ACCOUNT_KEY, account.build().toByteString());
    }

    /**
     * Skips the UIDs and sequence numbers that the lost history may have used. That history has used fewer than
     * 2^{@link #TOKEN_BITS} of them in each millisecond, so the time of this reset is above them all. The bits of {@code resetToken}
     * separate two restores of one backup whose leaders' clocks differ.
     */
    private void appendReset(long resetToken) {
        if (account.getEncodedChangesCount() > 0) {
            writePage();
        }
        Instant now = Instant.now();
        long uidValidity = Math.max((account.getChangeCount() >> COUNTER_BITS) + 1, now.getEpochSecond());
        long offset = now.getLong(ChronoField.MILLI_OF_SECOND) << TOKEN_BITS | resetToken >>> (Long.SIZE - TOKEN_BITS);
        long skippedCount = (uidValidity << COUNTER_BITS | offset) & -CHANGES_PER_PAGE;
        account.setResetToken(resetToken)
                .setResetSequence(skippedCount + 1)
                .setUidValidity(uidValidity)
                .setLastUid(skippedCount + 1)
                .setChangeCount(skippedCount);
        appendChange(Change.newBuilder().setKind(Change.Kind.RESET));
    }

    private void writePage() {
        ChangePageRow page = ChangePageRow.newBuilder()
                .addAllEncodedChanges(account.getEncodedChangesList())
                .setPreviousTag(account.getPreviousTag())
                .build();
        transaction.putValue(
                createChangePageKey((account.getChangeCount() - 1) / CHANGES_PER_PAGE), page.toByteString());
        account.clearEncodedChanges();
    }

    private int findOrAddFolder(int folderId) {
        int folderCount = account.getFoldersCount();
        for (int index = 0; index < folderCount; index++) {
            if (account.getFolders(index).getFolderId() == folderId) {
                return index;
            }
        }
        // A delivery and a scheduled mail have no caller who could get the refusal.
        if (folderCount >= MAX_FOLDERS && folderId != Mailbox.INBOX && folderId != Mailbox.SENT) {
            throw new IllegalArgumentException("An account can have messages in at most " + MAX_FOLDERS + " folders");
        }
        account.addFolders(FolderCounts.newBuilder().setFolderId(folderId));
        return folderCount;
    }
}

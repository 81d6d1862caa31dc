package io.kopra.mailstore;

import io.kopra.api.Limits;
import io.kopra.api.Transaction;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.Folder;

/** Bounds the names, keywords and ACLs of an account's folders, whose rows one transaction rewrites after a reset. */
public final class FolderAttributes {
    private static final int MAX_TOTAL_BYTES = 4 << 20;

    private FolderAttributes() {}

    /** Stores a folder's changed attributes outside an action. */
    public static void replaceRow(Transaction transaction, Folder oldRow, Folder newRow) {
        Account storedAccount = Tables.getAccount(transaction);
        Account.Builder account = storedAccount.toBuilder();
        addBytes(account, countBytes(newRow) - countBytes(oldRow));
        checkLimit(storedAccount, account);
        Tables.FOLDERS.putRow(transaction, newRow);
        Tables.ACCOUNT.putRow(transaction, account.build());
    }

    static int countBytes(Folder row) {
        return Folder.newBuilder()
                .setPath(row.getPath())
                .addAllKeywords(row.getKeywordsList())
                .putAllAcl(row.getAclMap())
                .build()
                .getSerializedSize();
    }

    static void addBytes(Account.Builder account, int byteCount) {
        account.setFolderAttributeBytes(account.getFolderAttributeBytes() + byteCount);
    }

    /** Refuses only an increase, because the creation of INBOX may exceed the limit. */
    static void checkLimit(Account storedAccount, Account.Builder account) {
        if (account.getFolderAttributeBytes() <= storedAccount.getFolderAttributeBytes()) {
            return;
        }
        Limits.checkLimit(
                "The size in bytes of all folders' names, keywords and ACLs",
                account.getFolderAttributeBytes(),
                MAX_TOTAL_BYTES);
    }
}

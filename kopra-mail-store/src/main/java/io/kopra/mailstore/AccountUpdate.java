package io.kopra.mailstore;

import com.google.common.base.Preconditions;
import io.kopra.api.Limits;
import io.kopra.api.Transaction;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.proto.Account;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderName;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The account row and the folders of one transaction. {@link #flushRows} writes those that have changed. */
final class AccountUpdate {
    private static final int MAX_FOLDERS = 10_000;

    /** A caller whose clock is further behind a stored UIDVALIDITY does not wait for it. */
    private static final int MAX_WAIT_SECONDS = 2;

    private static final int MAX_RANDOM_STEP = 1 << 16;

    private final Transaction transaction;
    private final long wallSeconds;
    private final Account storedAccount;
    private final Account.Builder account;
    private final Map<Long, FolderUpdate> foldersById = new LinkedHashMap<>();
    private boolean ignoresAttributeLimit;

    AccountUpdate(Transaction transaction, long wallMillis) {
        this.transaction = transaction;
        this.wallSeconds = TimeUnit.MILLISECONDS.toSeconds(wallMillis);
        this.storedAccount = Tables.getAccount(transaction);
        this.account = storedAccount.toBuilder();
    }

    Account.Builder getAccount() {
        return account;
    }

    /**
     * Gives every folder a new UIDVALIDITY if commits may have been undone, because their UIDs will be used again. No
     * value exceeds the Unix time of its allocation, so a second that began after the reset exceeds every undone value.
     */
    void renewUidValidityAfterReset(boolean isResetObserved) {
        if (account.getLastUidValidity() != 0 && account.getResetToken() == transaction.getResetToken()) {
            return;
        }
        if (!isResetObserved) {
            throw Refusal.TOO_EARLY.createException("wall_millis may precede the group's reset");
        }
        account.setResetToken(transaction.getResetToken());
        long uidValidity = Math.max(wallSeconds, account.getLastUidValidity() + 1);
        if (uidValidity > wallSeconds + MAX_WAIT_SECONDS) {
            // A clock is wrong, so only the token distinguishes this renewal from an undone one.
            uidValidity += Math.floorMod(transaction.getResetToken(), MAX_RANDOM_STEP);
        }
        account.setBaseUidValidity(allocateUidValidity(uidValidity));
        for (Folder folder : Tables.FOLDERS.readRows(transaction, Selection.ALL)) {
            Tables.FOLDERS.putRow(
                    transaction, folder.toBuilder().setUidValidity(uidValidity).build());
        }
    }

    FolderUpdate openFolder(FolderReference reference) {
        long folderId = reference.getId() != 0
                ? reference.getId()
                : Tables.getFolderName(transaction, reference.getPath()).getFolderId();
        if (folderId == 0) {
            throw Refusal.FOLDER_NOT_FOUND.createException(
                    "No folder is named " + reference.getPath().getName());
        }
        FolderUpdate update = foldersById.computeIfAbsent(folderId, this::loadFolder);
        FolderPaths.checkReference(reference, update.getFolder());
        return update;
    }

    /** The folder inherits the ACL of its nearest parent. */
    FolderUpdate createFolder(long folderId, FolderPath path) {
        return createFolder(
                folderId, path, FolderPaths.readNearestParent(transaction, path).getAclMap());
    }

    FolderUpdate createFolder(long folderId, FolderPath path, Map<String, String> acl) {
        Preconditions.checkArgument(folderId > 0, "folderId must be positive, but is %s", folderId);
        if (path.getName().equals(FolderPaths.INBOX)) {
            // Logins and deliveries need it, and a RENAME of release 0.6.0 may have left the account without one.
            ignoresAttributeLimit = true;
        } else if (FolderPaths.isStaging(path)) {
            ignoresAttributeLimit = true;
        } else {
            Limits.checkLimit("The number of folders", account.getFolderCount() + 1L, MAX_FOLDERS);
        }
        long uidValidity = allocateUidValidity(path, account.getBaseUidValidity());
        claimName(path, folderId);
        account.setFolderCount(account.getFolderCount() + 1);
        Folder folder = Folder.newBuilder()
                .setId(folderId)
                .setPath(path)
                .setUidValidity(uidValidity)
                .putAllAcl(acl)
                .build();
        Tables.FOLDERS.putRow(transaction, folder);
        FolderAttributes.addBytes(account, FolderAttributes.countBytes(folder));
        return foldersById.computeIfAbsent(folderId, this::loadFolder);
    }

    void renameFolder(FolderUpdate update, FolderPath newPath) {
        Folder folder = update.getFolder();
        long uidValidity = allocateUidValidity(newPath, folder.getUidValidity());
        claimName(newPath, folder.getId());
        releaseName(folder);
        update.setIdentity(newPath, uidValidity);
    }

    void deleteEmptyFolder(Folder folder) {
        foldersById.remove(folder.getId());
        Folder storedFolder = loadFolder(folder.getId()).getFolder();
        FolderAttributes.addBytes(account, -FolderAttributes.countBytes(storedFolder));
        releaseName(folder);
        account.setFolderCount(account.getFolderCount() - 1);
        Tables.FOLDERS.deleteRow(transaction, folder.getId());
        Tables.UID_BLOCKS.deleteRows(transaction, Selection.matchPrefix(folder.getId()));
        Tables.ANNOTATIONS.deleteRows(transaction, Selection.matchPrefix(folder.getId()));
    }

    /** Refuses a transaction that has increased the account's size to more than {@code quotaBytes}, unless that is 0. */
    void checkQuota(long quotaBytes) {
        if (quotaBytes != 0 && account.getSizeBytes() > Math.max(quotaBytes, storedAccount.getSizeBytes())) {
            throw Refusal.OVER_QUOTA.createException(
                    "The account would have " + account.getSizeBytes() + " bytes, above its quota of " + quotaBytes);
        }
    }

    void flushRows() {
        foldersById.values().forEach(FolderUpdate::flushRows);
        if (!ignoresAttributeLimit) {
            FolderAttributes.checkLimit(storedAccount, account);
        }
        if (!account.build().equals(storedAccount)) {
            Tables.ACCOUNT.putRow(transaction, account.build());
        }
    }

    private FolderUpdate loadFolder(long folderId) {
        Folder folder = Tables.FOLDERS.getRow(transaction, folderId);
        if (folder == null) {
            throw Refusal.FOLDER_CHANGED.createException("Folder " + folderId + " does not exist");
        }
        return new FolderUpdate(transaction, account, folder);
    }

    /** A client may still cache the UIDs of the folder that had {@code path}. Folders with different names may share a value. */
    private long allocateUidValidity(FolderPath path, long minimum) {
        return allocateUidValidity(
                Math.max(minimum, Tables.getFolderName(transaction, path).getReleasedUidValidity() + 1));
    }

    private long allocateUidValidity(long uidValidity) {
        if (uidValidity > account.getLastUidValidity()) {
            if (uidValidity > wallSeconds && uidValidity <= wallSeconds + MAX_WAIT_SECONDS) {
                throw Refusal.TOO_EARLY.createException(
                        "UIDVALIDITY " + uidValidity + " is ahead of the Unix time " + wallSeconds);
            }
            account.setLastUidValidity(uidValidity);
        }
        return uidValidity;
    }

    private void claimName(FolderPath path, long folderId) {
        if (FolderPaths.isInboxAlias(path)
                || Tables.getFolderName(transaction, path).getFolderId() != 0) {
            throw Refusal.FOLDER_EXISTS.createException("A folder is already named " + path.getName());
        }
        putName(path, FolderName.newBuilder().setFolderId(folderId));
    }

    private void releaseName(Folder folder) {
        if (FolderPaths.isStaging(folder.getPath())) {
            Tables.FOLDER_NAMES.deleteRow(
                    transaction,
                    folder.getPath().getNamespace(),
                    folder.getPath().getName());
            return;
        }
        putName(folder.getPath(), FolderName.newBuilder().setReleasedUidValidity(folder.getUidValidity()));
    }

    private void putName(FolderPath path, FolderName.Builder name) {
        Tables.FOLDER_NAMES.putRow(transaction, name.setPath(path).build());
    }
}

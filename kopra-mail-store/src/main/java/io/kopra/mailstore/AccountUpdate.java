package io.kopra.mailstore;

import com.google.common.base.Preconditions;
import io.kopra.api.Limits;
import io.kopra.api.Transaction;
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

    /** Bounds the step of a UIDVALIDITY, which has 32 bits, if a position is of another history. */
    private static final int MAX_UID_VALIDITY_STEP = 1 << 20;

    /** The allocations that a rollback or recovery is assumed to undo at most. 32 bits have room for 30,000 such steps. */
    private static final int MAX_UNDONE_ALLOCATIONS = 1 << 16;

    private final Transaction transaction;
    private final long wallSeconds;
    private final Account storedAccount;
    private final Account.Builder account;
    private final Map<Long, FolderUpdate> foldersById = new LinkedHashMap<>();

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
     * Gives every folder a new UIDVALIDITY if commits may have been undone, because their UIDs will be used again. After
     * a restore, the commits since the last allocation include the undone ones. After a rollback they do not, so the step
     * also has {@link #MAX_UNDONE_ALLOCATIONS}.
     */
    void renewUidValidityAfterReset() {
        if (account.getLastUidValidity() != 0 && account.getResetToken() == transaction.getResetToken()) {
            return;
        }
        account.setResetToken(transaction.getResetToken());
        long commitCount = transaction.getPosition() - account.getUidValidityPosition();
        long margin = account.getLastUidValidity() == 0 ? 0 : MAX_UNDONE_ALLOCATIONS;
        long uidValidity = allocateUidValidity(margin + Math.clamp(commitCount, 1, MAX_UID_VALIDITY_STEP));
        for (Folder folder : Tables.FOLDERS.readRows(transaction).values()) {
            Tables.FOLDERS.putRow(
                    transaction, folder.toBuilder().setUidValidity(uidValidity).build(), folder.getId());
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
        Folder folder = update.getFolder();
        if ((reference.getUidValidity() != 0 && reference.getUidValidity() != folder.getUidValidity())
                || (reference.hasPath() && !reference.getPath().equals(folder.getPath()))) {
            throw Refusal.FOLDER_CHANGED.createException("Folder " + folderId + " has another UIDVALIDITY or name");
        }
        return update;
    }

    FolderUpdate createFolder(long folderId, FolderPath path) {
        Preconditions.checkArgument(folderId > 0, "folderId must be positive, but is %s", folderId);
        Limits.checkLimit("The number of folders", account.getFolderCount() + 1L, MAX_FOLDERS);
        claimName(path, folderId);
        account.setFolderCount(account.getFolderCount() + 1);
        Folder folder = Folder.newBuilder()
                .setId(folderId)
                .setPath(path)
                .setUidValidity(allocateUidValidity(1))
                .build();
        Tables.FOLDERS.putRow(transaction, folder, folderId);
        return foldersById.computeIfAbsent(folderId, this::loadFolder);
    }

    void renameFolder(FolderUpdate update, FolderPath newPath) {
        Folder folder = update.getFolder();
        // A client may still cache the UIDs of the folder that had newPath.
        boolean keepsUidValidity = folder.getUidValidity()
                > Tables.getFolderName(transaction, newPath).getReleasedUidValidity();
        claimName(newPath, folder.getId());
        releaseName(folder);
        update.setIdentity(newPath, keepsUidValidity ? folder.getUidValidity() : allocateUidValidity(1));
    }

    void deleteEmptyFolder(Folder folder) {
        foldersById.remove(folder.getId());
        releaseName(folder);
        account.setFolderCount(account.getFolderCount() - 1);
        Tables.FOLDERS.deleteRow(transaction, folder.getId());
        transaction.deleteRange(Tables.UID_BLOCKS.createPrefixRange(folder.getId()));
        transaction.deleteRange(Tables.ANNOTATIONS.createPrefixRange(folder.getId()));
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

    /** Adds the elapsed seconds too, because after a rollback the position does not count the undone commits. */
    private long allocateUidValidity(long step) {
        long elapsedSeconds = Math.max(0, wallSeconds - account.getUidValiditySeconds());
        account.setUidValiditySeconds(account.getUidValiditySeconds() + elapsedSeconds);
        account.setLastUidValidity(account.getLastUidValidity() + elapsedSeconds + step);
        account.setUidValidityPosition(transaction.getPosition());
        return account.getLastUidValidity();
    }

    private void claimName(FolderPath path, long folderId) {
        if (Tables.getFolderName(transaction, path).getFolderId() != 0) {
            throw Refusal.FOLDER_EXISTS.createException("A folder is already named " + path.getName());
        }
        putName(path, FolderName.newBuilder().setFolderId(folderId));
    }

    private void releaseName(Folder folder) {
        putName(folder.getPath(), FolderName.newBuilder().setReleasedUidValidity(folder.getUidValidity()));
    }

    private void putName(FolderPath path, FolderName.Builder name) {
        Tables.FOLDER_NAMES.putRow(transaction, name.build(), path.getNamespace(), path.getName());
    }
}

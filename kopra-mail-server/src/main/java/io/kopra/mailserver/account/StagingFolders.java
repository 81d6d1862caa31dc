package io.kopra.mailserver.account;

import io.kopra.api.table.Selection;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.StoredMessage;
import java.time.Duration;

/**
 * The hidden folders in which an {@link AccountTransfer} collects its copies. No session relies on such a copy, so deleting a
 * staging folder can fail its transfer, but loses no message.
 */
public record StagingFolders(AccountGroup group) {
    /** A folder without a new message for this long belongs to a server that has failed. */
    static final Duration MAX_IDLE_TIME = Duration.ofHours(1);

    /** The name of the folder is its creation time in milliseconds, a hyphen and its id. {@link #deleteFolder} must follow, also after a failure. */
    FolderReference createFolder(long folderId) {
        group.registerCleanup(createDeletion(folderId));
        AccountCall.Builder call = AccountCall.newBuilder().setCreatesFolder(true);
        call.getFolderBuilder()
                .setId(folderId)
                .getPathBuilder()
                .setNamespace(FolderPaths.STAGING_NAMESPACE)
                .setName(System.currentTimeMillis() + "-" + folderId);
        return Folders.createReference(
                group.callProcedure(call, FolderRights.OWNER).getFolder());
    }

    /** A failure does not affect the command's response, and is retried in the background. */
    void deleteFolder(long folderId) {
        group.runCleanup(createDeletion(folderId));
    }

    public void deleteAbandonedFolders() {
        for (Folder folder : Tables.FOLDERS.readRows(group, Selection.ALL)) {
            if (FolderPaths.isStaging(folder.getPath())
                    && System.currentTimeMillis() - readLastUseMillis(folder) > MAX_IDLE_TIME.toMillis()) {
                deleteFolder(folder.getId());
            }
        }
    }

    private static AccountCall createDeletion(long folderId) {
        return AccountCall.newBuilder()
                .setFolder(FolderReference.newBuilder().setId(folderId))
                .setDeletesFolder(true)
                .build();
    }

    private long readLastUseMillis(Folder folder) {
        StoredMessage lastMessage = Tables.MESSAGES.getRow(group, folder.getId(), folder.getLastUid());
        String name = folder.getPath().getName();
        return lastMessage == null
                ? Long.parseLong(name.substring(0, name.indexOf('-')))
                : lastMessage.getSaveDateMillis();
    }
}

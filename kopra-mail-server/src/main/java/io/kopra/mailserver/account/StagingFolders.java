package io.kopra.mailserver.account;

import io.kopra.api.KopraException;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.StoredMessage;
import java.time.Duration;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * The hidden folders in which an {@link AccountTransfer} collects its copies. No session relies on such a copy, so deleting a
 * staging folder can fail its transfer, but loses no message.
 */
public record StagingFolders(AccountGroup group) {
    private static final Logger LOGGER = Logger.getLogger(StagingFolders.class.getName());

    /** A folder without a new message for this long belongs to a server that has failed. */
    private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);

    /** The name of the folder is its creation time in milliseconds, a hyphen and its id. */
    FolderReference createFolder() {
        long folderId = Folders.generateFolderId();
        AccountCall.Builder call = AccountCall.newBuilder().setCreatesFolder(true);
        call.getFolderBuilder()
                .setId(folderId)
                .getPathBuilder()
                .setNamespace(FolderPaths.STAGING_NAMESPACE)
                .setName(System.currentTimeMillis() + "-" + folderId);
        return Folders.createReference(
                group.callProcedure(call, FolderRights.OWNER).getFolder());
    }

    /** If this fails, the command's response is unaffected, and {@link #deleteAbandonedFolders} deletes the folder later. */
    void deleteFolder(long folderId) {
        AccountCall.Builder call = AccountCall.newBuilder().setDeletesFolder(true);
        call.getFolderBuilder().setId(folderId);
        try {
            group.runCleanup(() -> {
                long nextUid;
                do {
                    nextUid = group.callProcedure(call, FolderRights.OWNER).getNextUid();
                } while (nextUid != 0);
            });
        } catch (KopraException exception) {
            LOGGER.log(Level.FINE, "Cannot delete a staging folder of " + group.getGroupId(), exception);
        }
    }

    public void deleteAbandonedFolders() {
        for (Folder folder : Tables.FOLDERS.readRows(group, Selection.ALL)) {
            if (FolderPaths.isStaging(folder.getPath())
                    && System.currentTimeMillis() - readLastUseMillis(folder) > MAX_IDLE_TIME.toMillis()) {
                deleteFolder(folder.getId());
            }
        }
    }

    private long readLastUseMillis(Folder folder) {
        StoredMessage lastMessage = Tables.MESSAGES.getRow(group, folder.getId(), folder.getLastUid());
        String name = folder.getPath().getName();
        return lastMessage == null
                ? Long.parseLong(name.substring(0, name.indexOf('-')))
                : lastMessage.getSaveDateMillis();
    }
}

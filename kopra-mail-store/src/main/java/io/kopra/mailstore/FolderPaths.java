package io.kopra.mailstore;

import io.kopra.api.ReadTransaction;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The rules of folders' names. */
public final class FolderPaths {
    public static final String INBOX = "INBOX";
    public static final char DELIMITER = '.';

    /** James's limit on a new name. */
    static final int MAX_NAME_CHARS = 200;

    /** Of the folders that collect the copies from another account. No command can name it, or lists its folders. */
    public static final String STAGING_NAMESPACE = "kopra.staging";

    private FolderPaths() {}

    public static boolean isStaging(FolderPath path) {
        return path.getNamespace().equals(STAGING_NAMESPACE);
    }

    /** Returns whether {@code path} is another spelling of {@link #INBOX}, which every command takes for that folder. */
    public static boolean isInboxAlias(FolderPath path) {
        return path.getName().equalsIgnoreCase(INBOX) && !path.getName().equals(INBOX);
    }

    /** Throws {@link Refusal#FOLDER_CHANGED} unless {@code folder} has the UIDVALIDITY and path that {@code reference} sets. */
    public static void checkReference(FolderReference reference, Folder folder) {
        if ((reference.getUidValidity() != 0 && reference.getUidValidity() != folder.getUidValidity())
                || (reference.hasPath() && !reference.getPath().equals(folder.getPath()))) {
            throw Refusal.FOLDER_CHANGED.createException(
                    "Folder " + folder.getId() + " has another UIDVALIDITY or name");
        }
    }

    /** Returns the nearest first. */
    static List<FolderPath> listAncestors(FolderPath path) {
        List<FolderPath> ancestors = new ArrayList<>();
        String name = path.getName();
        for (int end = name.lastIndexOf(DELIMITER); end > 0; end = name.lastIndexOf(DELIMITER, end - 1)) {
            ancestors.add(path.toBuilder().setName(name.substring(0, end)).build());
        }
        return ancestors;
    }

    /** Returns the default instance, whose ACL is empty, if no ancestor of {@code path} exists. */
    static Folder readNearestParent(ReadTransaction transaction, FolderPath path) {
        for (FolderPath parent : listAncestors(path)) {
            long folderId = Tables.getFolderName(transaction, parent).getFolderId();
            if (folderId != 0) {
                return Objects.requireNonNull(Tables.FOLDERS.getRow(transaction, folderId), "A named folder is absent");
            }
        }
        return Folder.getDefaultInstance();
    }
}

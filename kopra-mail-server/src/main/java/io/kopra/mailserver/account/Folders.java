package io.kopra.mailserver.account;

import io.kopra.api.proto.Query;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.RenameFolder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Finds, creates, renames and deletes the folders of an account. */
public final class Folders {
    private static final Query ALL_FOLDERS = Queries.createPrefixQuery(Tables.FOLDERS);

    private final AccountGroup group;

    /** The folders as this session last read them. They predict which keys a command needs, and may be stale. */
    private final Map<FolderPath, Folder> knownFolders = new ConcurrentHashMap<>();

    private boolean isSpeculating;

    Folders(AccountGroup group) {
        this.group = group;
    }

    public static long generateFolderId() {
        return ThreadLocalRandom.current().nextLong(1, 1L << 56);
    }

    /** A commit with this reference is refused if {@code folder} has another name, or its UIDs are no longer valid. */
    public static FolderReference createReference(Folder folder) {
        return FolderReference.newBuilder()
                .setId(folder.getId())
                .setPath(folder.getPath())
                .setUidValidity(folder.getUidValidity())
                .build();
    }

    /**
     * Makes {@link #findFolder} answer from {@link #knownFolders} until the command ends. That is for a command whose one
     * commit checks the answer, and which runs again if it commits nothing.
     */
    public void beginSpeculation() {
        isSpeculating = true;
    }

    public void endSpeculation() {
        isSpeculating = false;
    }

    public @Nullable Folder getKnownFolder(FolderPath path) {
        return knownFolders.get(path);
    }

    /** Returns the queries that {@link #findFolder} probably needs. */
    public List<Query> predictQueries(FolderPath path) {
        Folder known = knownFolders.get(path);
        return known == null ? List.of(ALL_FOLDERS) : List.of(Queries.createGetQuery(Tables.FOLDERS, known.getId()));
    }

    public @Nullable Folder findFolder(FolderPath path) {
        Folder known = knownFolders.get(path);
        if (isSpeculating) {
            return known;
        }
        group.prefetchRows(predictQueries(path));
        Folder folder = known == null ? null : Tables.FOLDERS.getRow(group, known.getId());
        if (folder != null && folder.getPath().equals(path)) {
            return rememberFolder(folder);
        }
        return listFolders().stream()
                .filter(candidate -> candidate.getPath().equals(path))
                .findAny()
                .orElse(null);
    }

    public List<Folder> listFolders() {
        group.prefetchRows(List.of(ALL_FOLDERS));
        List<Folder> folders = Tables.FOLDERS.readRows(group, Selection.ALL).stream()
                .filter(folder -> !FolderPaths.isStaging(folder.getPath()))
                .toList();
        knownFolders.clear();
        folders.forEach(this::rememberFolder);
        return folders;
    }

    /** Returns the current row of the folder, or throws {@link Refusal#FOLDER_CHANGED}. */
    Folder requireFolder(FolderReference reference) {
        Folder folder = Tables.FOLDERS.getRow(group, reference.getId());
        if (folder == null) {
            throw Refusal.FOLDER_CHANGED.createException("Folder " + reference.getId() + " does not exist");
        }
        FolderPaths.checkReference(reference, folder);
        return folder;
    }

    /** Gives each folder that release 0.6.0 has renamed to an alias of INBOX a name by which commands reach it. */
    public void renameInboxAliases() {
        for (Folder folder : listFolders()) {
            if (FolderPaths.isInboxAlias(folder.getPath())) {
                String newName = folder.getPath().getName() + "-" + Long.toHexString(folder.getId());
                renameFolder(
                        createReference(folder),
                        RenameFolder.newBuilder()
                                .setNewPath(folder.getPath().toBuilder().setName(newName))
                                .build());
            }
        }
    }

    public Folder createFolder(FolderPath path, boolean createsAncestors) {
        AccountCall.Builder call =
                AccountCall.newBuilder().setCreatesFolder(true).setCreatesAncestors(createsAncestors);
        call.getFolderBuilder().setId(generateFolderId()).setPath(path);
        return rememberFolder(group.callProcedure(call).getFolder());
    }

    public void renameFolder(FolderReference folder, RenameFolder rename) {
        Folder renamed = group.callProcedure(
                        AccountCall.newBuilder().setFolder(folder).setRenameFolder(rename))
                .getFolder();
        forgetFolder(renamed.getId());
        rememberFolder(renamed);
    }

    /** Deletes the messages in batches, and the folder with the last batch. Returns the folder. */
    public Folder deleteFolder(FolderReference folder) {
        AccountCall.Builder call = AccountCall.newBuilder().setDeletesFolder(true);
        AccountResult result = group.callProcedure(call.setFolder(folder));
        while (result.getNextUid() != 0) {
            group.setPartlyApplied(true);
            result = group.callProcedure(call.setFolder(createReference(result.getFolder())));
        }
        group.setPartlyApplied(false);
        forgetFolder(result.getFolder().getId());
        return result.getFolder();
    }

    private Folder rememberFolder(Folder folder) {
        knownFolders.put(folder.getPath(), folder);
        return folder;
    }

    private void forgetFolder(long folderId) {
        knownFolders.values().removeIf(folder -> folder.getId() == folderId);
    }
}

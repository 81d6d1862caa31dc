package io.kopra.mailserver.imap;

import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.MessageSet;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.james.KopraMailboxId;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.RenameFolder;
import java.util.List;
import java.util.Objects;
import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.SelectedMailbox;
import org.apache.james.imap.message.request.CreateRequest;
import org.apache.james.imap.message.request.DeleteRequest;
import org.apache.james.imap.message.request.RenameRequest;
import org.apache.james.mailbox.exception.MailboxNameException;
import org.apache.james.mailbox.model.MailboxPath;
import org.jspecify.annotations.Nullable;

/**
 * CREATE, RENAME, and DELETE in the user's own account. Only the ACLs of shared folders are read before the commit. James creates
 * each ancestor and renames each child in a commit of its own, and reads every message before it deletes a folder.
 */
record FolderCommands(CommandContext context) {
    StatusResponse createFolder(CreateRequest request) {
        MailboxPath path = context.parsePath(request.getMailboxName()).sanitize(FolderPaths.DELIMITER);
        try {
            path.assertAcceptable(FolderPaths.DELIMITER);
        } catch (MailboxNameException exception) {
            return Responses.createNo(request.getTag(), "CANNOT", String.valueOf(exception.getMessage()));
        }
        String owner = Conversions.encodeOwner(path.getUser());
        MailAccount account = context.accounts().getAccount(owner);
        // A node of release 0.6.0 does not check rights in the commit.
        account.group().getRights().requireCreateRight(account.group(), Conversions.encodePath(path));
        Folder folder = account.folders().createFolder(Conversions.encodePath(path), /* createsAncestors= */ true);
        return Responses.createOk(
                request, StatusResponse.ResponseCode.mailboxId(new KopraMailboxId(owner, folder.getId())));
    }

    StatusResponse renameFolder(RenameRequest request, @Nullable SelectedFolder selected) {
        MailboxPath oldPath = context.parsePath(request.getExistingName());
        MailboxPath newPath = context.parsePath(request.getNewName()).sanitize(FolderPaths.DELIMITER);
        try {
            newPath.assertAcceptable(FolderPaths.DELIMITER);
        } catch (MailboxNameException exception) {
            return Responses.createNo(request.getTag(), "CANNOT", String.valueOf(exception.getMessage()));
        }
        if (!Objects.equals(oldPath.getUser(), newPath.getUser())) {
            return Responses.createNo(request.getTag(), "CANNOT", "A folder cannot be renamed into another account");
        }
        String owner = Conversions.encodeOwner(oldPath.getUser());
        MailAccount account = context.accounts().getAccount(owner);
        FolderReference source = createReference(request.getExistingName());
        FolderPath target =
                Conversions.encodePath(newPath.isInbox() ? new MailboxPath(newPath, FolderPaths.INBOX) : newPath);
        if (!owner.equals(context.getUser())) {
            requireRenameRights(account, source.getPath(), target);
        }
        if (oldPath.isInbox()) {
            moveInbox(account, source, target);
        } else {
            account.folders()
                    .renameFolder(
                            source,
                            RenameFolder.newBuilder()
                                    .setNewPath(target)
                                    .setChildDelimiter(String.valueOf(FolderPaths.DELIMITER))
                                    .build());
            if (selected != null) {
                selected.followRename(owner, source.getPath(), target);
            }
        }
        return Responses.createOk(request, null);
    }

    /** A node of release 0.6.0 does not check rights in the commit. */
    private static void requireRenameRights(MailAccount account, FolderPath source, FolderPath target) {
        Folder folder = account.folders().findFolder(source);
        if (folder == null) {
            throw Refusal.FOLDER_NOT_FOUND.createException("No folder is named " + source.getName());
        }
        account.group().getRights().requireRights(folder, FolderRights.DELETE_FOLDER);
        account.group().getRights().requireCreateRight(account.group(), target);
    }

    /** RFC 3501 keeps INBOX, so that its sessions, UIDVALIDITY and ACL stay, and moves its messages to a new folder. */
    private static void moveInbox(MailAccount account, FolderReference inbox, FolderPath target) {
        CopyMessages.Builder move = CopyMessages.newBuilder().setIsMove(true).setCreatesTarget(true);
        move.getTargetBuilder().setId(Folders.generateFolderId()).setPath(target);
        account.messages().copyMessages(inbox, new MessageSet(List.of(UidBlocks.ALL_UIDS)), move.build(), _ -> {});
    }

    StatusResponse deleteFolder(DeleteRequest request) {
        Folder folder = context.getOwnAccount().folders().deleteFolder(createReference(request.getMailboxName()));
        SelectedMailbox selected = context.session().getSelected();
        if (selected != null && selected.getMailboxId().equals(new KopraMailboxId(context.getUser(), folder.getId()))) {
            context.session().enterState(ImapSessionState.AUTHENTICATED, null);
        }
        return Responses.createOk(request, null);
    }

    private FolderReference createReference(String mailboxName) {
        return FolderReference.newBuilder()
                .setPath(Conversions.encodePath(context.parsePath(mailboxName)))
                .build();
    }
}

package io.kopra.mailserver.imap;

import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.james.KopraMailboxId;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.RenameFolder;
import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.SelectedMailbox;
import org.apache.james.imap.message.request.DeleteRequest;
import org.apache.james.imap.message.request.RenameRequest;
import org.apache.james.mailbox.exception.MailboxNameException;
import org.apache.james.mailbox.model.MailboxPath;

/**
 * RENAME and DELETE in the user's own account, with no read before the commit. James renames each child in a commit of
 * its own, and reads every message before it deletes a folder.
 */
record FolderCommands(CommandContext context) {
    StatusResponse renameFolder(RenameRequest request) {
        char delimiter = context.session().getMailboxSession().getPathDelimiter();
        try {
            MailboxPath newPath =
                    context.parsePath(request.getNewName()).sanitize(delimiter).assertAcceptable(delimiter);
            RenameFolder rename = RenameFolder.newBuilder()
                    .setNewPath(Conversions.encodePath(newPath))
                    .setChildDelimiter(String.valueOf(delimiter))
                    .build();
            context.getOwnAccount().folders().renameFolder(createReference(request.getExistingName()), rename);
            return Responses.createOk(request, null);
        } catch (MailboxNameException exception) {
            return Responses.createNo(request.getTag(), "CANNOT", String.valueOf(exception.getMessage()));
        }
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

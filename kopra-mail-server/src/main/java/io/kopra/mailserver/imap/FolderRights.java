package io.kopra.mailserver.imap;

import io.kopra.mailserver.james.Conversions;
import io.kopra.mailstore.FlagNames;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.StoreFlags;
import java.util.List;
import org.apache.james.core.Username;
import org.apache.james.mailbox.acl.UnionMailboxACLResolver;
import org.apache.james.mailbox.exception.UnsupportedRightException;
import org.apache.james.mailbox.model.MailboxACL.Right;

/** The RFC 4314 rights of {@code user} on the folders of {@code owner}. */
record FolderRights(String user, String owner) {
    static List<Right> listRequiredRights(StoreFlags store) {
        if (store.getMode() == StoreFlags.Mode.REPLACE) {
            return List.of(Right.WriteSeenFlag, Right.DeleteMessages, Right.Write);
        }
        return store.getFlagsList().stream()
                .map(flag -> switch (flag) {
                    case FlagNames.SEEN -> Right.WriteSeenFlag;
                    case FlagNames.DELETED -> Right.DeleteMessages;
                    default -> Right.Write;
                })
                .toList();
    }

    boolean hasRight(Folder folder, Right right) {
        try {
            return user.equals(owner)
                    || new UnionMailboxACLResolver()
                            .resolveRights(Username.of(user), Conversions.decodeAcl(folder), Username.of(owner))
                            .contains(right);
        } catch (UnsupportedRightException exception) {
            throw new IllegalStateException("The ACL of folder " + folder.getId() + " is invalid", exception);
        }
    }

    /** Throws {@link Refusal#RIGHT_MISSING} unless the user has all of {@code rights}. */
    void requireRights(Folder folder, List<Right> rights) {
        for (Right right : rights) {
            if (!hasRight(folder, right)) {
                throw Refusal.RIGHT_MISSING.createException("The command requires the right %s on folder %s"
                        .formatted(right.asCharacter(), folder.getPath().getName()));
            }
        }
    }
}

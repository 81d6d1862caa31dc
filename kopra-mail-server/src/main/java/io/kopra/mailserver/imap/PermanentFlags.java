package io.kopra.mailserver.imap;

import io.kopra.mailserver.james.Conversions;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.proto.Folder;
import jakarta.mail.Flags;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.api.message.response.StatusResponse;

/** The PERMANENTFLAGS response, which lists only the flags that the session may change (RFC 4314, 5.1.1). James's ignores the ACL. */
final class PermanentFlags {
    private PermanentFlags() {}

    static boolean isResponse(ImapResponseMessage response) {
        return response instanceof StatusResponse status
                && status.getResponseCode() != null
                && status.getResponseCode().getCode().equals("PERMANENTFLAGS");
    }

    static StatusResponse createResponse(Folder folder, FolderRights rights, boolean isReadOnly) {
        Flags flags = new Flags();
        if (rights.hasRights(folder, FolderRights.WRITE_FLAGS)) {
            flags.add(Conversions.decodeFlags(folder.getKeywordsList()));
            flags.add(Flags.Flag.ANSWERED);
            flags.add(Flags.Flag.DRAFT);
            flags.add(Flags.Flag.FLAGGED);
            flags.add(Flags.Flag.USER);
        }
        if (rights.hasRights(folder, FolderRights.WRITE_SEEN)) {
            flags.add(Flags.Flag.SEEN);
        }
        if (rights.hasRights(folder, FolderRights.WRITE_DELETED)) {
            flags.add(Flags.Flag.DELETED);
        }
        // James's encoder omits the parentheses of an empty list.
        return isReadOnly || flags.equals(new Flags())
                ? Responses.STATUS.untaggedOk(Responses.createText("[PERMANENTFLAGS ()] No permanent flags permitted"))
                : Responses.STATUS.untaggedOk(
                        HumanReadableText.permanentFlags(flags), StatusResponse.ResponseCode.permanentFlags(flags));
    }
}

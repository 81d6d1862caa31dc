package io.kopra.mailserver.imap;

import java.util.List;
import java.util.Set;
import org.apache.james.imap.api.ImapCommand;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.PartialRange;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.jspecify.annotations.Nullable;

/**
 * A FETCH command.
 *
 * @param changedSince -1 if the command has no such modifier
 */
record FetchItemsRequest(
        Tag tag,
        List<IdRange> ids,
        boolean areUids,
        Set<Item> items,
        Set<Section> sections,
        boolean setsSeen,
        long changedSince,
        @Nullable PartialRange partialRange)
        implements ImapRequest {
    enum Item {
        MODSEQ,
        FLAGS,
        INTERNALDATE,
        RFC822_SIZE,
        ENVELOPE,
        BODY,
        BODYSTRUCTURE,
        UID,
        EMAILID,
        THREADID,
        SAVEDATE
    }

    enum Specifier {
        NONE,
        HEADER,
        HEADER_FIELDS,
        HEADER_FIELDS_NOT,
        TEXT,
        MIME
    }

    /**
     * A range of bytes of a message or part.
     *
     * @param label the item's name in the response
     * @param fieldNames in lower case
     */
    record Section(
            String label,
            List<Integer> partNumbers,
            Specifier specifier,
            Set<String> fieldNames,
            long offset,
            long maxBytes) {
        boolean needsBody() {
            return !partNumbers.isEmpty() || specifier == Specifier.NONE || specifier == Specifier.TEXT;
        }
    }

    @Override
    public Tag getTag() {
        return tag;
    }

    @Override
    public ImapCommand getCommand() {
        return ImapConstants.FETCH_COMMAND;
    }

    IdRange[] getIdSet() {
        return ids.toArray(IdRange[]::new);
    }

    boolean needsStructure() {
        return items.contains(Item.BODY)
                || items.contains(Item.BODYSTRUCTURE)
                || sections.stream().anyMatch(section -> !section.partNumbers.isEmpty());
    }

    boolean needsBody() {
        return needsStructure() || sections.stream().anyMatch(Section::needsBody);
    }

    boolean needsContent() {
        return needsBody() || items.contains(Item.ENVELOPE) || !sections.isEmpty();
    }
}

package io.kopra.mailserver.imap;

import io.kopra.mailserver.account.MessageContents.LoadedMessage;
import io.kopra.mailserver.account.Spool;
import io.kopra.mailserver.imap.FetchItemsRequest.Item;
import io.kopra.mailserver.imap.FetchItemsRequest.Section;
import io.kopra.mailserver.imap.FetchItemsRequest.Specifier;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.mime.ByteRange;
import io.kopra.mailserver.mime.HeaderFields;
import io.kopra.mailserver.mime.MimeParser;
import io.kopra.mailserver.mime.MimePart;
import io.kopra.mailstore.proto.StoredMessage;
import jakarta.mail.Flags;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.james.imap.encode.EncoderUtils;
import org.apache.james.imap.message.Literal;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.MessageMetaData;

/** Writes the FETCH response of one message. Each section is streamed from the stored bytes. */
final class FetchWriter implements AutoCloseable {
    private final FetchItemsRequest request;
    private final StoredMessage row;
    private final Spool decodedMessages = new Spool();

    /** Has no children unless the request needs the structure. */
    private final MimePart message;

    /** Reads the whole message if the request needs its structure, so that a failure precedes the response. */
    FetchWriter(FetchItemsRequest request, LoadedMessage loaded) throws IOException, MailboxException {
        this.request = request;
        this.row = loaded.message();
        ByteRange bytes = new ByteRange(loaded.bytes(), 0, loaded.bytes().size());
        try {
            this.message = request.needsStructure()
                    ? MimeParser.parseMessage(bytes, decodedMessages)
                    : new MimePart(
                            MimePart.Kind.UNPARSED,
                            bytes.sliceRange(0, row.getHeaderBytes()),
                            bytes.sliceRange(row.getHeaderBytes(), Long.MAX_VALUE),
                            0,
                            List.of());
        } catch (IOException | RuntimeException exception) {
            decodedMessages.close();
            throw exception;
        }
    }

    /** With {@code addsSeen}, the response has the flags, and {@code \Seen} among them. */
    void writeResponse(ResponseComposer composer, int sequenceNumber, boolean addsSeen) throws IOException {
        MessageMetaData metadata = Conversions.decodeMetadata(row);
        Set<Item> items = EnumSet.noneOf(Item.class);
        items.addAll(request.items());
        Flags flags = metadata.getFlags();
        if (addsSeen) {
            items.add(Item.FLAGS);
            flags.add(Flags.Flag.SEEN);
        }
        composer.untagged().message(sequenceNumber).message("FETCH").openParen();
        for (Item item : items) {
            if (item != Item.FLAGS) {
                composer.message(item.name().replace('_', '.'));
            }
            switch (item) {
                case MODSEQ -> composer.message("(" + row.getModSeq() + ")");
                case FLAGS -> composer.flags(flags);
                case INTERNALDATE -> composer.quote(EncoderUtils.encodeDateTime(metadata.getInternalDate()));
                case RFC822_SIZE -> composer.message(row.getSizeBytes());
                case ENVELOPE -> new StructureWriter(composer).writeEnvelope(message.header());
                case BODY, BODYSTRUCTURE ->
                    new StructureWriter(composer).writeStructure(message, item == Item.BODYSTRUCTURE);
                case UID -> composer.message(row.getUid());
                case EMAILID -> composer.message("(" + metadata.getMessageId().serialize() + ")");
                case THREADID -> composer.message("(" + metadata.getThreadId().serialize() + ")");
                case SAVEDATE ->
                    composer.quote(
                            EncoderUtils.encodeDateTime(metadata.getSaveDate().orElseThrow()));
            }
        }
        for (Section section : request.sections()) {
            try (Spool selectedFields = new Spool()) {
                ByteRange bytes = findBytes(section, selectedFields).sliceRange(section.offset(), section.maxBytes());
                composer.message(section.label()).literal(new RangeLiteral(bytes));
            }
        }
        composer.closeParen().end();
    }

    @Override
    public void close() {
        decodedMessages.close();
    }

    /** A section that the message lacks is empty. */
    private ByteRange findBytes(Section section, Spool selectedFields) throws IOException {
        Specifier specifier = section.specifier();
        MimePart part = message;
        if (!section.partNumbers().isEmpty()) {
            part = message.findPart(section.partNumbers());
            if (part != null && specifier == Specifier.NONE) {
                return part.body();
            }
            if (part != null && specifier != Specifier.MIME) {
                part = part.kind() == MimePart.Kind.MESSAGE ? part.children().getFirst() : null;
            }
        }
        if (part == null) {
            return message.header().sliceRange(0, 0);
        }
        return switch (specifier) {
            case NONE -> new ByteRange(part.header().content(), 0, part.body().end());
            case HEADER, MIME -> part.header();
            case TEXT -> part.body();
            case HEADER_FIELDS, HEADER_FIELDS_NOT -> {
                HeaderFields.copyFields(
                        part.header(),
                        name -> section.fieldNames().contains(name) == (specifier == Specifier.HEADER_FIELDS),
                        selectedFields);
                yield new ByteRange(selectedFields, 0, selectedFields.size());
            }
        };
    }

    private record RangeLiteral(ByteRange bytes) implements Literal {
        @Override
        public long size() {
            return bytes.countBytes();
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return bytes.openStream();
        }
    }
}

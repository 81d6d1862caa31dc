package io.kopra.mailserver.imap;

import com.google.protobuf.ByteString;
import io.kopra.mailserver.account.MessageContents.LoadedMessage;
import io.kopra.mailserver.james.RawHeader;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.james.imap.api.message.BodyFetchElement;
import org.apache.james.imap.api.message.SectionType;
import org.apache.james.imap.message.response.FetchResponse;
import org.apache.james.imap.processor.fetch.EnvelopeBuilder;
import org.apache.james.mailbox.exception.MailboxException;

/** Corrects the ENVELOPE and the HEADER.FIELDS of one FETCH, for the messages whose header has bytes outside ASCII. */
final class EightBitHeaders {
    private record HeaderElement(String name, ByteString bytes) implements FetchResponse.BodyElement {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public long size() {
            return bytes.size();
        }

        @Override
        public InputStream getInputStream() {
            return bytes.newInput();
        }
    }

    private final SelectedFolder selected;
    private final Collection<BodyFetchElement> requestedElements;

    /** Of the messages that James has loaded, and not yet answered. */
    private final Map<Integer, RawHeader> headersByNumber = new HashMap<>();

    EightBitHeaders(SelectedFolder selected, Collection<BodyFetchElement> requestedElements) {
        this.selected = selected;
        this.requestedElements = requestedElements;
    }

    void addMessage(LoadedMessage loaded) {
        boolean isWholeHeader =
                loaded.head().getData().size() == loaded.message().getHeaderBytes();
        if (isWholeHeader && RawHeader.hasEightBitBytes(loaded.head().getData())) {
            selected.findSequenceNumber(loaded.message().getUid())
                    .ifPresent(number -> headersByNumber.put(
                            number, new RawHeader(loaded.head().getData())));
        }
    }

    FetchResponse correctResponse(FetchResponse response) {
        RawHeader header = headersByNumber.remove(response.getMessageNumber().asInt());
        if (header == null) {
            return response;
        }
        try {
            return new FetchResponse(
                    response.getMessageNumber(),
                    response.getFlags(),
                    response.getUid(),
                    response.getSaveDate(),
                    response.getModSeq(),
                    response.getInternalDate(),
                    response.getSize(),
                    response.getEnvelope() == null
                            ? null
                            : new EnvelopeBuilder().buildEnvelope(header.convertToAscii()),
                    response.getBody(),
                    response.getBodyStructure(),
                    response.getElements() == null
                            ? null
                            : response.getElements().stream()
                                    .map(element -> correctElement(element, header))
                                    .toList(),
                    response.getEmailId(),
                    response.getThreadId());
        } catch (MailboxException exception) {
            throw new IllegalStateException("Cannot read a header that is in memory", exception);
        }
    }

    private FetchResponse.BodyElement correctElement(FetchResponse.BodyElement element, RawHeader header) {
        for (BodyFetchElement requested : requestedElements) {
            boolean includesNames = requested.getSectionType() == SectionType.HEADER_FIELDS;
            Long offset = requested.getFirstOctet();
            if ((includesNames || requested.getSectionType() == SectionType.HEADER_NOT_FIELDS)
                    && (requested.getPath() == null || requested.getPath().length == 0)
                    && element.getName()
                            .equals(requested.getResponseName() + (offset == null ? "" : "<" + offset + ">"))) {
                ByteString bytes = header.selectFields(
                        name -> requested.getFieldNames().stream().anyMatch(name::equalsIgnoreCase) == includesNames);
                bytes = bytes.substring((int) Math.min(bytes.size(), offset == null ? 0 : offset));
                long maxBytes = Objects.requireNonNullElse(requested.getNumberOfOctets(), Long.MAX_VALUE);
                return new HeaderElement(element.getName(), bytes.substring(0, (int) Math.min(bytes.size(), maxBytes)));
            }
        }
        return element;
    }
}

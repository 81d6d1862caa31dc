package io.kopra.mailserver.imap;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.kopra.mailserver.mime.ByteRange;
import io.kopra.mailserver.mime.EnvelopeAddress;
import io.kopra.mailserver.mime.HeaderFields;
import io.kopra.mailserver.mime.MediaType;
import io.kopra.mailserver.mime.MimePart;
import io.kopra.mailserver.mime.ParameterizedValue;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes an ENVELOPE or BODYSTRUCTURE from the stored headers. It keeps no header while it writes a child. */
record StructureWriter(ResponseComposer composer) {
    void writeEnvelope(ByteRange header) throws IOException {
        HeaderFields fields = HeaderFields.readFields(header);
        composer.openParen();
        writeString(fields.findValue("date"));
        writeString(HeaderFields.encodeText(fields.findValue("subject")));
        List<EnvelopeAddress> authors = EnvelopeAddress.parseAddresses(fields.findValue("from"));
        writeAddresses(authors);
        for (String name : List.of("sender", "reply-to")) {
            List<EnvelopeAddress> addresses = EnvelopeAddress.parseAddresses(fields.findValue(name));
            writeAddresses(addresses.isEmpty() ? authors : addresses);
        }
        for (String name : List.of("to", "cc", "bcc")) {
            writeAddresses(EnvelopeAddress.parseAddresses(fields.findValue(name)));
        }
        writeString(fields.findValue("in-reply-to"));
        writeString(fields.findValue("message-id"));
        composer.closeParen();
    }

    void writeStructure(MimePart part, boolean includesExtensions) throws IOException {
        composer.openParen();
        if (part.kind() == MimePart.Kind.MULTIPART) {
            for (MimePart child : part.children()) {
                composer.skipNextSpace();
                writeStructure(child, includesExtensions);
            }
            MediaType type = findType(part, HeaderFields.readFields(part.header()));
            composer.quote(type.subtype());
            if (includesExtensions) {
                writeParameters(type.parameters());
            }
        } else {
            writeBodyFields(part);
            if (part.kind() == MimePart.Kind.MESSAGE) {
                writeEnvelope(part.children().getFirst().header());
                writeStructure(part.children().getFirst(), includesExtensions);
            }
            if (part.kind() == MimePart.Kind.MESSAGE || part.kind() == MimePart.Kind.TEXT) {
                composer.message(part.lineCount());
            }
        }
        if (includesExtensions) {
            writeExtensions(part);
        }
        composer.closeParen();
        composer.flush();
    }

    private void writeBodyFields(MimePart part) throws IOException {
        HeaderFields fields = HeaderFields.readFields(part.header());
        MediaType type = findType(part, fields);
        composer.quote(type.type()).quote(type.subtype());
        Map<String, String> parameters = new LinkedHashMap<>(type.parameters());
        if (part.kind() == MimePart.Kind.TEXT && !parameters.containsKey("charset*")) {
            parameters.putIfAbsent("charset", "us-ascii");
        }
        writeParameters(parameters);
        writeString(fields.findValue("content-id"));
        writeString(HeaderFields.encodeText(fields.findValue("content-description")));
        String encoding = ParameterizedValue.parseField(fields.findValue("content-transfer-encoding"))
                .value();
        composer.quoteUpperCaseAscii(encoding.isEmpty() ? "7BIT" : encoding)
                .message(part.body().countBytes());
    }

    private void writeExtensions(MimePart part) throws IOException {
        HeaderFields fields = HeaderFields.readFields(part.header());
        if (part.kind() != MimePart.Kind.MULTIPART) {
            writeString(fields.findValue("content-md5"));
        }
        ParameterizedValue disposition = ParameterizedValue.parseField(fields.findValue("content-disposition"));
        if (disposition.value().isEmpty() && disposition.parameters().isEmpty()) {
            composer.nil();
        } else {
            composer.openParen().quote(Ascii.toLowerCase(disposition.value()));
            writeParameters(disposition.parameters());
            composer.closeParen();
        }
        writeStrings(Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(ParameterizedValue.parseField(fields.findValue("content-language"))
                        .value()));
        writeString(fields.findValue("content-location"));
    }

    private static MediaType findType(MimePart part, HeaderFields fields) {
        return switch (part.kind()) {
            case UNPARSED -> MediaType.BINARY;
            case MESSAGE -> MediaType.parseField(fields.findValue("content-type"), MediaType.MESSAGE);
            case TEXT, MULTIPART, OTHER -> MediaType.parseField(fields.findValue("content-type"), MediaType.TEXT);
        };
    }

    private void writeAddresses(List<EnvelopeAddress> addresses) throws IOException {
        if (addresses.isEmpty()) {
            composer.nil();
            return;
        }
        composer.openParen();
        for (EnvelopeAddress address : addresses) {
            composer.skipNextSpace().openParen();
            writeString(address.name());
            writeString(address.route());
            writeString(address.mailbox());
            writeString(address.host());
            composer.closeParen();
            composer.flush();
        }
        composer.closeParen();
    }

    private void writeParameters(Map<String, String> parameters) throws IOException {
        writeStrings(parameters.entrySet().stream()
                .flatMap(parameter -> Stream.of(parameter.getKey(), parameter.getValue()))
                .toList());
    }

    private void writeStrings(List<String> strings) throws IOException {
        if (strings.isEmpty()) {
            composer.nil();
            return;
        }
        composer.openParen();
        for (String text : strings) {
            composer.quote(text);
        }
        composer.closeParen();
    }

    private void writeString(@Nullable String text) throws IOException {
        if (text == null) {
            composer.nil();
        } else {
            composer.quote(text);
        }
    }
}

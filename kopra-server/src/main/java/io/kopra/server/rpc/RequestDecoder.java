package io.kopra.server.rpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.kopra.api.EncodedFields;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.core.proto.Call;
import io.kopra.core.read.SimpleRead;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one request in two steps, so that its heap size is known and admitted before any of it is allocated: a field
 * of 2 bytes can become an object of 50.
 */
final class RequestDecoder {
    static final int MAX_BATCH_REQUESTS = 65_536;

    static final int MAX_FIELDS = Limits.MAX_FIELDS;

    /** This many fields of a request's envelope do not count toward {@link #MAX_FIELDS}. */
    private static final int MAX_COPY_FIELDS = 32;

    /** The mutations of a request with more fields stay encoded. */
    private static final int MAX_DECODED_FIELDS = 20_000;

    private static final int MAX_DEPTH = 64;
    private static final int HEAP_BYTES_PER_FIELD = EncodedFields.HEAP_BYTES_PER_FIELD;
    private static final int TYPICAL_FIELD_COUNT = 16;

    /** An unknown field would take several times {@link #HEAP_BYTES_PER_FIELD}. */
    private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

    /** Covers a request's callbacks and queue entry, and so also bounds the number of queued requests. */
    private static final int HEAP_BYTES_PER_REQUEST = 1024;

    private static final int BATCH_REQUEST_TAG =
            RequestBatch.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int BATCH_CLUSTER_ID_TAG =
            RequestBatch.CLUSTER_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int BATCH_SENT_NANOS_TAG =
            RequestBatch.SENT_NANOS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;
    private static final int REQUEST_SENT_NANOS_TAG =
            Request.SENT_NANOS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;
    static final int REQUEST_ID_TAG = Request.REQUEST_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    /** The fields of a {@link RequestBatch}. */
    record Batch(List<RequestDecoder> requests, String clusterId, long sentNanos) {}

    private final byte[] bytes;
    private final int offset;
    private final int length;
    private long requestId;
    private long sentNanos;
    private int fieldCount;
    private int copyFieldCount;
    private int exemptFieldCount;
    private boolean isPrivileged;
    private boolean isInAction;

    /** Names a field of the commit's action that this release lacks. Without it, the commit would have other effects. */
    private @Nullable String unknownActionField;

    private RequestDecoder(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** Throws {@link KopraException} if {@code message} is too large. */
    static RequestDecoder readRequest(InputStream message) {
        byte[] bytes = readBytes(message);
        return new RequestDecoder(bytes, 0, bytes.length);
    }

    /** Throws {@link KopraException} if {@code message} is too large or its requests cannot be told apart. */
    static Batch readBatch(InputStream message) {
        return readBatch(ByteBuffer.wrap(readBytes(message)), MAX_BATCH_REQUESTS);
    }

    /** The result refers to the array of {@code message}. The requests that it decodes do not. */
    static Batch readBatch(ByteBuffer message, int maxRequestCount) {
        byte[] bytes = message.array();
        int startOffset = message.arrayOffset() + message.position();
        CodedInputStream input = CodedInputStream.newInstance(bytes, startOffset, message.remaining());
        List<RequestDecoder> requests = new ArrayList<>();
        String clusterId = "";
        long sentNanos = 0;
        try {
            for (int tag; (tag = input.readTag()) != 0; ) {
                if (tag == BATCH_REQUEST_TAG) {
                    int length = input.readRawVarint32();
                    requests.add(new RequestDecoder(bytes, startOffset + input.getTotalBytesRead(), length));
                    input.skipRawBytes(length);
                    Limits.checkLimit("The batch's request count", requests.size(), maxRequestCount);
                } else if (tag == BATCH_CLUSTER_ID_TAG) {
                    clusterId = input.readStringRequireUtf8();
                } else if (tag == BATCH_SENT_NANOS_TAG) {
                    sentNanos = input.readFixed64();
                } else {
                    skipField(input, tag);
                }
            }
        } catch (IOException e) {
            throw createMalformedException("batch", e);
        }
        return new Batch(requests, clusterId, sentNanos);
    }

    /** Loads protobuf's descriptors, for which the first requests could otherwise wait long enough to be refused. */
    static void loadClasses() {
        RequestDecoder decoder = new RequestDecoder(new byte[0], 0, 0);
        long _ = decoder.measureHeapBytes();
        Request _ = decoder.decodeRequest();
    }

    /** Returns the request's id, or 0 if {@link #measureHeapBytes} failed before it. */
    long getRequestId() {
        return requestId;
    }

    /** Returns the request's own timestamp, which {@link #measureHeapBytes} has found, or 0. */
    long getSentNanos() {
        return sentNanos;
    }

    /** Returns null unless the request is a {@link SimpleRead}, which is too small to need the two steps. */
    @Nullable
    SimpleRead tryDecodeSimpleRead() {
        return SimpleRead.tryDecodeRequest(bytes, offset, length);
    }

    /** Like {@link #measureHeapBytes}, for a {@link SimpleRead}. */
    long estimateSimpleReadBytes() {
        return HEAP_BYTES_PER_REQUEST + (long) length;
    }

    /** Like {@link #measureHeapBytes(boolean)}, for an unprivileged caller. */
    long measureHeapBytes() {
        return measureHeapBytes(/* isPrivileged= */ false);
    }

    /**
     * Returns an estimate of the decoded size, or throws {@link KopraException}. If {@code isPrivileged}, the contents of
     * {@code RestoreChunk.messages} are exempt from {@link #MAX_FIELDS}: they are from several commits, each of which
     * may have reached that limit.
     */
    long measureHeapBytes(boolean isPrivileged) {
        this.isPrivileged = isPrivileged;
        try {
            countFields(
                    CodedInputStream.newInstance(bytes, offset, length),
                    Request.getDescriptor(),
                    0,
                    /* isExempt= */ false);
        } catch (IOException e) {
            throw createMalformedException("request", e);
        }
        return HEAP_BYTES_PER_REQUEST + length + (long) fieldCount * HEAP_BYTES_PER_FIELD;
    }

    /** Returns the part of {@link #measureHeapBytes} that a request of typical shape and the same size would not need. */
    int getExpansionBytes() {
        return Math.max(0, fieldCount - TYPICAL_FIELD_COUNT) * HEAP_BYTES_PER_FIELD;
    }

    /** Throws {@link KopraException} if the request is malformed, or is a commit that needs a newer release. */
    Call.Builder decodeCall() {
        Call.Builder call = parseCall();
        if (unknownActionField != null) {
            // A node with a newer release may have executed an earlier copy.
            throw new KopraException(
                    call.getRequest().getCommit().getIsResend() ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST,
                    "The commit has %s, which this node's release lacks. Upgrade all nodes, and run `kopra upgrade finalize`"
                            .formatted(unknownActionField));
        }
        return call;
    }

    private Call.Builder parseCall() {
        try {
            return fieldCount > MAX_DECODED_FIELDS
                    ? new MutationExtractor(bytes, offset, length).decodeCall(PARSER)
                    : Call.newBuilder().setRequest(decodeRequest());
        } catch (IOException e) {
            throw createMalformedException("request", e);
        }
    }

    /** Throws {@link KopraException} if the request is malformed. */
    Request decodeRequest() {
        try {
            return PARSER.parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw createMalformedException("request", e);
        }
    }

    private void countFields(CodedInputStream input, Descriptor type, int depth, boolean isExempt) throws IOException {
        Limits.checkLimit("The request's nesting depth", depth, MAX_DEPTH);
        for (int tag; (tag = input.readTag()) != 0; ) {
            fieldCount++;
            if (isExempt) {
                exemptFieldCount++;
            } else if (copyFieldCount < MAX_COPY_FIELDS && isCopyField(type, WireFormat.getTagFieldNumber(tag))) {
                copyFieldCount++;
            }
            Limits.checkLimit("The request's field count", fieldCount - copyFieldCount - exemptFieldCount, MAX_FIELDS);
            FieldDescriptor field = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
                    ? type.findFieldByNumber(WireFormat.getTagFieldNumber(tag))
                    : null;
            if (depth == 0 && tag == REQUEST_ID_TAG) {
                requestId = input.readUInt64();
            } else if (depth == 0 && tag == REQUEST_SENT_NANOS_TAG) {
                sentNanos = input.readFixed64();
            } else if (field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                Descriptor fieldType = field.getMessageType();
                boolean startsExemption = isPrivileged && fieldType.equals(ExportedMessage.getDescriptor());
                boolean wasInAction = isInAction;
                // A restore checks the cluster version of its backup instead.
                isInAction |= type.equals(CommitRequest.getDescriptor())
                        && field.getNumber() != CommitRequest.RESTORE_CHUNK_FIELD_NUMBER;
                countFields(input, fieldType, depth + 1, isExempt || startsExemption);
                isInAction = wasInAction;
                input.popLimit(outerLimit);
            } else {
                if (field == null
                        && isInAction
                        && unknownActionField == null
                        && type.findFieldByNumber(WireFormat.getTagFieldNumber(tag)) == null) {
                    unknownActionField = "field %d of %s".formatted(WireFormat.getTagFieldNumber(tag), type.getName());
                }
                skipField(input, tag);
            }
        }
    }

    /** Returns whether the field may differ between the copies of a commit, which must all get the same answer. */
    private static boolean isCopyField(Descriptor type, int fieldNumber) {
        if (type.equals(Request.getDescriptor())) {
            return fieldNumber != Request.GROUP_ID_FIELD_NUMBER && fieldNumber != Request.COMMIT_FIELD_NUMBER;
        }
        FieldDescriptor field = type.equals(CommitRequest.getDescriptor()) ? type.findFieldByNumber(fieldNumber) : null;
        return field != null && field.getType() != FieldDescriptor.Type.MESSAGE;
    }

    /** Refuses protobuf groups, which proto3 lacks and whose fields would go uncounted. */
    private static void skipField(CodedInputStream input, int tag) throws IOException {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !input.skipField(tag)) {
            throw new InvalidProtocolBufferException(
                    "Field " + WireFormat.getTagFieldNumber(tag) + " has the wire type of a protobuf group");
        }
    }

    private static byte[] readBytes(InputStream message) {
        try {
            Limits.checkLimit("The message's size in bytes", message.available(), Limits.MAX_WIRE_MESSAGE_BYTES);
            byte[] bytes = new byte[message.available()];
            ByteStreams.readFully(message, bytes);
            return bytes;
        } catch (IOException e) {
            throw createMalformedException("message", e);
        }
    }

    private static KopraException createMalformedException(String kind, IOException cause) {
        return new KopraException(ErrorCode.INVALID_REQUEST, "Malformed " + kind + ": " + cause.getMessage());
    }
}

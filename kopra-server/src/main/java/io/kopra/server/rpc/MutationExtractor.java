package io.kopra.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.kopra.api.Mutations;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a request without its mutations, which it validates and leaves encoded. As objects, 100,000 mutations would add
 * tens of milliseconds to every garbage collection until their commit is answered (journal/workload-isolation.md).
 */
final class MutationExtractor {
    private static final int MUTATIONS_PER_CHUNK = 1_000;
    private static final Parser<Mutation> MUTATION_PARSER = DiscardUnknownFieldsParser.wrap(Mutation.parser());
    private static final int[] PATH_FIELD_NUMBERS = {
        Request.COMMIT_FIELD_NUMBER, CommitRequest.WRITES_FIELD_NUMBER, Writes.MUTATIONS_FIELD_NUMBER
    };

    private final byte[] bytes;
    private final int offset;
    private final CodedInputStream input;
    private final List<ByteString> chunks = new ArrayList<>();
    private final Writes.Builder openChunk = Writes.newBuilder();
    private int mutationCount;
    private long mutationBytes;

    MutationExtractor(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        input = CodedInputStream.newInstance(bytes, offset, length);
    }

    /** Throws {@link io.kopra.api.KopraException} if a mutation is invalid or the commit is past a limit. */
    Call.Builder decodeCall(Parser<Request> requestParser) throws IOException {
        Request request = requestParser.parseFrom(copyOtherFields(0));
        Call.Builder call = Call.newBuilder().setRequest(request);
        // A later field of the same oneof replaces the writes.
        if (mutationCount == 0 || !request.getCommit().hasWrites()) {
            return call;
        }
        long messageBytes = request.getCommit().getWrites().getMessagesList().stream()
                        .mapToLong(QueueMessage::getSerializedSize)
                        .sum()
                + request.getCommit().getWrites().getTimerChangesList().stream()
                        .mapToLong(TimerChange::getSerializedSize)
                        .sum();
        RequestValidator.checkTotals(mutationCount, 0, mutationBytes + messageBytes);
        closeChunk();
        return call.addAllEncodedWrites(chunks);
    }

    /** Reads the message at {@code depth} on the path to the mutations, and returns it without those. */
    private ByteString copyOtherFields(int depth) throws IOException {
        ByteString.Output copy = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(copy);
        while (!input.isAtEnd()) {
            int fieldStart = input.getTotalBytesRead();
            int tag = input.readTag();
            if (tag != (PATH_FIELD_NUMBERS[depth] << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
                input.skipField(tag);
                output.writeRawBytes(bytes, offset + fieldStart, input.getTotalBytesRead() - fieldStart);
            } else if (depth == PATH_FIELD_NUMBERS.length - 1) {
                addMutation(input.readMessage(MUTATION_PARSER, ExtensionRegistryLite.getEmptyRegistry()));
            } else {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                output.writeBytes(PATH_FIELD_NUMBERS[depth], copyOtherFields(depth + 1));
                input.popLimit(outerLimit);
            }
        }
        output.flush();
        return copy.toByteString();
    }

    private void addMutation(Mutation mutation) {
        RequestValidator.validateMutation(mutation);
        mutationCount++;
        mutationBytes += Mutations.countBytes(mutation);
        if (openChunk.getMutationsCount() == MUTATIONS_PER_CHUNK) {
            closeChunk();
        }
        openChunk.addMutations(mutation);
    }

    private void closeChunk() {
        chunks.add(openChunk.build().toByteString());
        openChunk.clear();
    }
}

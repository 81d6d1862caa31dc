package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.SnapshotChunk;
import io.kopra.core.replica.StoreKeys;
import java.io.IOException;
import java.util.Comparator;

/** The encoding of a snapshot chunk's rows: a delete of the chunk's key range, then a put of each row in key order. */
final class SnapshotChunks {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();
    private static final int MUTATION_TAG = Effects.MUTATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private SnapshotChunks() {}

    /** Returns {@code chunk} with the effects of {@code puts}, which lie between its start key and its next key. */
    static SnapshotChunk.Builder encodeRows(SnapshotChunk.Builder chunk, Iterable<Mutation> puts) {
        ByteString effects = Effects.newBuilder()
                .addMutations(Mutation.newBuilder().setDeleteRange(getRange(chunk.getStartKey(), chunk.getNextKey())))
                .addAllMutations(puts)
                .build()
                .toByteString();
        return chunk.setEffects(effects).setChecksum(SnapshotSender.computeChecksum(effects));
    }

    /**
     * Returns whether the effects are intact and replace exactly the chunk's key range. A wrong next key would end the
     * transfer early, and malformed effects in the WAL would stop the node at every start.
     */
    static boolean isValid(SnapshotChunk chunk) {
        KeyRange range = getRange(chunk.getStartKey(), chunk.getNextKey());
        if (chunk.getChecksum() != SnapshotSender.computeChecksum(chunk.getEffects())
                || KEY_ORDER.compare(range.getStart(), range.getEnd()) >= 0
                || KEY_ORDER.compare(range.getEnd(), StoreKeys.GROUP_END) > 0) {
            return false;
        }
        CodedInputStream input = chunk.getEffects().newCodedInput();
        input.enableAliasing(true);
        try {
            return readMutation(input).getDeleteRange().equals(range) && hasOrderedPuts(input, range);
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean hasOrderedPuts(CodedInputStream input, KeyRange range) throws IOException {
        ByteString previousKey = range.getStart();
        while (!input.isAtEnd()) {
            Mutation mutation = readMutation(input);
            ByteString key = mutation.getPut().getKey();
            if (!mutation.hasPut()
                    || KEY_ORDER.compare(key, previousKey) < 0
                    || KEY_ORDER.compare(key, range.getEnd()) >= 0) {
                return false;
            }
            previousKey = key;
        }
        return true;
    }

    /** Returns a mutation without a kind if the next field is not a mutation. */
    private static Mutation readMutation(CodedInputStream input) throws IOException {
        return input.readTag() == MUTATION_TAG
                ? input.readMessage(Mutation.parser(), ExtensionRegistryLite.getEmptyRegistry())
                : Mutation.getDefaultInstance();
    }

    private static KeyRange getRange(ByteString startKey, ByteString nextKey) {
        return KeyRange.newBuilder()
                .setStart(startKey)
                .setEnd(nextKey.isEmpty() ? StoreKeys.GROUP_END : nextKey)
                .build();
    }
}

package io.kopra.core.transfer;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.RowRange;
import io.kopra.core.replica.RowView;
import io.kopra.core.replica.StoreKeys;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/** The encoding of a chunk's rows: a delete of the chunk's key range, then a put of each row in key order. */
public final class RowChunks {

    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();
    static final int MUTATION_TAG = Effects.MUTATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private RowChunks() {}

    /** Encoded {@code Effects} that replace the rows up to {@code nextKey}, which is empty at the end of the group. */
    public record Rows(ByteString effects, ByteString nextKey) {}

    /** Reads the rows from {@code startKey} on, through the one that reaches {@code maxBytes}. Blocks. */
    public static Rows readRows(RowView view, ByteString startKey, int maxBytes) {
        PutEncoder puts = new PutEncoder(maxBytes);
        view.visitUncachedRows(startKey, puts);
        ByteString rangeDelete = Effects.newBuilder()
                .addMutations(Mutation.newBuilder().setDeleteRange(getRange(startKey, puts.getNextKey())))
                .build()
                .toByteString();
        return new Rows(rangeDelete.concat(puts.getEffects()), puts.getNextKey());
    }

    public static GroupRecord createRecord(String groupId, ByteString effects) {
        return GroupRecord.newBuilder()
                .setGroupId(groupId)
                .addSnapshotEffects(effects)
                .build();
    }

    /**
     * Returns whether each of {@code records} replaces exactly the key range of its {@code RowRange}. A wrong next key would end a
     * transfer early, and malformed effects in the WAL would stop the node at every start.
     */
    static boolean matchesRanges(List<GroupRecord> records, List<RowRange> ranges) {
        return records.size() == ranges.size()
                && Streams.zip(records.stream(), ranges.stream(), RowChunks::matchesRange)
                        .allMatch(Boolean::booleanValue);
    }

    private static boolean matchesRange(GroupRecord record, RowRange range) {
        ByteString effects = record.getSnapshotEffectsCount() == 0 ? ByteString.EMPTY : record.getSnapshotEffects(0);
        return record.equals(createRecord(record.getGroupId(), effects))
                && replacesRange(effects, getRange(range.getStartKey(), range.getNextKey()));
    }

    private static boolean replacesRange(ByteString effects, KeyRange range) {
        if (KEY_ORDER.compare(range.getStart(), range.getEnd()) >= 0
                || KEY_ORDER.compare(range.getEnd(), StoreKeys.GROUP_END) > 0) {
            return false;
        }
        CodedInputStream input = effects.newCodedInput();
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

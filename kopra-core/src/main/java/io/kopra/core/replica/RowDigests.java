package io.kopra.core.replica;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The sum of the hashes of a group's rows. */
public final class RowDigests {
    private RowDigests() {}

    public static long hashRow(ByteString key, ByteString value) {
        return Hashing.murmur3_128().newHasher().putInt(key.size()).putBytes(key.asReadOnlyByteBuffer()).putBytes(value.asReadOnlyByteBuffer()).hash().asLong();
    }

    /** Returns the change of the digest when {@code effects} are applied to {@code rows}. */
    public static long computeChange(RowView rows, ByteString effects) {
        var order = ByteString.unsignedLexicographicalComparator();
        TreeMap<ByteString, Long> hashesByKey = new TreeMap<>(order);
        List<io.kopra.api.proto.KeyRange> ranges = new ArrayList<>();
        long[] change = {0};
        java.util.function.Predicate<ByteString> isCleared = key -> ranges.stream().anyMatch(range ->
                order.compare(key, range.getStart()) >= 0 && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0));
        for (Mutation mutation : StoredMessages.parseMessage(Effects.parser(), effects).getMutationsList()) {
            if (mutation.hasDeleteRange()) {
                var range = mutation.getDeleteRange();
                rows.visitRows(range.getStart(), row -> {
                    if (!range.getEnd().isEmpty() && order.compare(row.getKey(), range.getEnd()) >= 0) {
                        return false;
                    }
                    if (!hashesByKey.containsKey(row.getKey()) && !isCleared.test(row.getKey())) {
                        change[0] -= hashRow(row.getKey(), row.getValue());
                    }
                    return true;
                });
                ranges.add(range);
                hashesByKey.replaceAll((key, hash) -> order.compare(key, range.getStart()) >= 0 && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0) ? 0L : hash);
            } else {
                ByteString key = mutation.hasPut() ? mutation.getPut().getKey() : mutation.getDelete();
                if (!hashesByKey.containsKey(key) && !isCleared.test(key)) {
                    ByteString old = rows.getValue(key);
                    change[0] -= old == null ? 0 : hashRow(key, old);
                }
                hashesByKey.put(key, mutation.hasPut() ? hashRow(key, mutation.getPut().getValue()) : 0L);
            }
        }
        return change[0] + hashesByKey.values().stream().mapToLong(Long::longValue).reduce(0, Long::sum);
    }
}

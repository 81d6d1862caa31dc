package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.kopra.api.proto.Mutation;
import io.kopra.core.InvariantViolationError;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Groups store writes by table, and expands encoded effects. */
final class WriteSets {
    private final Map<Table, WriteSet> writeSets = new EnumMap<>(Table.class);

    private WriteSets() {}

    static Map<Table, WriteSet.NetEffect> computeNetEffects(List<StoreWrite> writes) {
        WriteSets result = new WriteSets();
        writes.forEach(result::addWrite);
        Map<Table, WriteSet.NetEffect> effects = new EnumMap<>(Table.class);
        result.writeSets.forEach((table, writeSet) -> effects.put(table, writeSet.computeNetEffect()));
        return effects;
    }

    private void addWrite(StoreWrite write) {
        switch (write) {
            case StoreWrite.Put put ->
                getWriteSet(put.table()).addPointWrite(put.key().toByteArray(), put.value());
            case StoreWrite.Delete delete ->
                getWriteSet(delete.table()).addPointWrite(delete.key().toByteArray(), null);
            case StoreWrite.DeleteRange range ->
                getWriteSet(range.table())
                        .addRangeDelete(new KeyRange(
                                range.start().toByteArray(), range.end().toByteArray()));
            case StoreWrite.ApplyEffects apply -> addEffects(apply.keyPrefix(), decodeEffects(apply.effects()));
        }
    }

    private void addEffects(ByteString prefix, Effects effects) {
        WriteSet rows = getWriteSet(Table.ROWS);
        for (Mutation mutation : effects.getMutationsList()) {
            switch (mutation.getKindCase()) {
                case PUT ->
                    rows.addPointWrite(
                            joinKey(prefix, mutation.getPut().getKey()),
                            mutation.getPut().getValue());
                case DELETE -> rows.addPointWrite(joinKey(prefix, mutation.getDelete()), null);
                case DELETE_RANGE ->
                    rows.addRangeDelete(new KeyRange(
                            joinKey(prefix, mutation.getDeleteRange().getStart()),
                            joinKey(prefix, mutation.getDeleteRange().getEnd())));
                case KIND_NOT_SET ->
                    throw new InvariantViolationError("Committed effects hold a mutation without a kind");
            }
        }
    }

    /** The values of the result share the memory of {@code encodedEffects}. */
    private static Effects decodeEffects(ByteString encodedEffects) {
        CodedInputStream input = encodedEffects.newCodedInput();
        input.enableAliasing(true);
        try {
            return Effects.parseFrom(input);
        } catch (IOException e) {
            throw new InvariantViolationError("Committed effects are malformed: sizeBytes=" + encodedEffects.size(), e);
        }
    }

    private static byte[] joinKey(ByteString prefix, ByteString suffix) {
        byte[] key = new byte[prefix.size() + suffix.size()];
        prefix.copyTo(key, 0);
        suffix.copyTo(key, prefix.size());
        return key;
    }

    private WriteSet getWriteSet(Table table) {
        return writeSets.computeIfAbsent(table, _ -> new WriteSet());
    }
}

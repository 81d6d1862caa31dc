package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Effects;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Applies store writes to a memtable. It reads encoded effects without building their messages. */
record MemtableWriter(Memtable memtable) {
    void applyWrite(StoreWrite write) {
        switch (write) {
            case StoreWrite.ApplyEffects(ByteString groupKey, ByteString effects) -> applyEffects(groupKey, effects);
            case StoreWrite.Put(Table table, ByteString key, ByteString value) -> writeValue(table, key, value);
            case StoreWrite.Delete(Table table, ByteString key) -> writeValue(table, key, null);
            case StoreWrite.DeleteRange(Table table, ByteString start, ByteString end) ->
                deleteRange(table, start, end);
        }
    }

    private void writeValue(Table table, ByteString key, @Nullable ByteString value) {
        if (table == Table.HEADERS) {
            memtable.writeHeader(new GroupKey(key.toByteArray()), value);
        } else {
            memtable.writeValue(selectList(table, key), copyListKey(table, key), value);
        }
    }

    private int selectList(Table table, ByteString key) {
        return table == Table.ROWS
                ? addGroup(GroupKey.extractGroupKey(key))
                : memtable.getTableHead(IndexTable.fromTable(table));
    }

    private int addGroup(ByteString groupKey) {
        return memtable.addGroup(new GroupKey(groupKey.toByteArray()));
    }

    private static byte[] copyListKey(Table table, ByteString key) {
        return (table == Table.ROWS
                        ? key.substring(GroupKey.extractGroupKey(key).size())
                        : key)
                .toByteArray();
    }

    private void deleteRange(Table table, ByteString start, ByteString end) {
        if (table == Table.ROWS && !GroupKey.hasGroupKey(start) && !GroupKey.hasGroupKey(end)) {
            memtable.deleteGroups(new KeyRange(start.toByteArray(), end.toByteArray()));
            return;
        }
        int head =
                table == Table.ROWS ? addGroup(GroupKey.extractSharedGroupKey(start, end)) : selectList(table, start);
        memtable.deleteRange(head, new KeyRange(copyListKey(table, start), copyListKey(table, end)));
    }

    private void applyEffects(ByteString groupKey, ByteString effects) {
        if (effects.isEmpty()) {
            return;
        }
        int head = addGroup(groupKey);
        CodedInputStream input = effects.newCodedInput();
        input.enableAliasing(true);
        try {
            while (!input.isAtEnd()) {
                int fieldNumber = readFieldNumber(input);
                if (fieldNumber != Effects.MUTATIONS_FIELD_NUMBER) {
                    throw createFieldFailure(fieldNumber);
                }
                int outerLimit = input.pushLimit(input.readRawVarint32());
                do {
                    applyMutation(head, input);
                } while (!input.isAtEnd());
                input.popLimit(outerLimit);
            }
        } catch (IOException e) {
            throw new InvariantViolationError("Committed effects are malformed: sizeBytes=" + effects.size(), e);
        }
    }

    private void applyMutation(int head, CodedInputStream input) throws IOException {
        int kind = readFieldNumber(input);
        switch (kind) {
            case Mutation.DELETE_FIELD_NUMBER -> memtable.writeValue(head, input.readByteArray(), null);
            case Mutation.PUT_FIELD_NUMBER, Mutation.DELETE_RANGE_FIELD_NUMBER -> applyPair(head, kind, input);
            default -> throw createFieldFailure(kind);
        }
    }

    /** A {@code Row} and a {@code KeyRange} have the same encoding. */
    private void applyPair(int head, int kind, CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        byte[] key = Keys.EMPTY;
        ByteString valueOrEnd = ByteString.EMPTY;
        while (!input.isAtEnd()) {
            int fieldNumber = readFieldNumber(input);
            switch (fieldNumber) {
                case Row.KEY_FIELD_NUMBER -> key = input.readByteArray();
                case Row.VALUE_FIELD_NUMBER -> valueOrEnd = input.readBytes();
                default -> throw createFieldFailure(fieldNumber);
            }
        }
        input.popLimit(outerLimit);
        if (kind == Mutation.PUT_FIELD_NUMBER) {
            memtable.writeValue(head, key, valueOrEnd);
        } else {
            memtable.deleteRange(head, new KeyRange(key, valueOrEnd.toByteArray()));
        }
    }

    private static int readFieldNumber(CodedInputStream input) throws IOException {
        int tag = input.readTag();
        if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            throw createFieldFailure(WireFormat.getTagFieldNumber(tag));
        }
        return WireFormat.getTagFieldNumber(tag);
    }

    private static IOException createFieldFailure(int fieldNumber) {
        return new InvalidProtocolBufferException("Unexpected field: fieldNumber=" + fieldNumber);
    }
}

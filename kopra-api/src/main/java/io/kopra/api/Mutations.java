package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;

/** Constructors of {@link Mutation} and {@link Row}. */
public final class Mutations {
    private Mutations() {}

    public static Row createRow(ByteString key, ByteString value) {
        return Row.newBuilder().setKey(key).setValue(value).build();
    }

    public static Mutation createPut(ByteString key, ByteString value) {
        return Mutation.newBuilder().setPut(createRow(key, value)).build();
    }

    public static Mutation createDelete(ByteString key) {
        return Mutation.newBuilder().setDelete(key).build();
    }

    public static Mutation createDeleteRange(KeyRange range) {
        return Mutation.newBuilder().setDeleteRange(range).build();
    }

    /** Returns the size that counts against {@link Limits#MAX_TRANSACTION_BYTES}. */
    public static long countBytes(Mutation mutation) {
        return switch (mutation.getKindCase()) {
            case PUT ->
                (long) mutation.getPut().getKey().size()
                        + mutation.getPut().getValue().size();
            case DELETE -> mutation.getDelete().size();
            case DELETE_RANGE ->
                (long) mutation.getDeleteRange().getStart().size()
                        + mutation.getDeleteRange().getEnd().size();
            case KIND_NOT_SET -> 0;
        };
    }
}

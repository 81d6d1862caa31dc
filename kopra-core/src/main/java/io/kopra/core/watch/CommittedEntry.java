package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.transaction.RowSpace;
import java.io.IOException;
import java.util.List;

/**
 * What watchers see of one entry.
 *
 * @param change has no mutations if the entry changed no user row
 * @param previousHistoryId see {@link EntryLink}
 * @param isRestore whether the entry replaced all user rows with staged ones, which no {@code change} describes
 * @param hasValues false if the mutations only cover the keys that the entry changed
 */
record CommittedEntry(Change change, long previousHistoryId, boolean isRestore, boolean hasValues) {
    private static final ByteString ALL_USER_KEYS = Effects.newBuilder()
            .addMutations(RowSpace.USER.createRangeDelete(KeyRanges.ALL_KEYS))
            .build()
            .toByteString();

    /** Every entry of a restore first changes {@link RowSpace#RESTORE}; only the last one deletes that row. */
    static CommittedEntry decodeEntry(EntryLink link, ByteString effects, boolean hasValues) {
        List<Mutation> mutations =
                StoredMessages.parseMessage(Effects.parser(), effects).getMutationsList();
        Change.Builder change = Change.newBuilder().setPosition(link.position()).setHistoryId(link.historyId());
        if (!mutations.isEmpty() && RowSpace.RESTORE.containsMutation(mutations.getFirst())) {
            return new CommittedEntry(
                    change.build(),
                    link.previousHistoryId(),
                    mutations.getFirst().hasDelete(),
                    hasValues);
        }
        for (Mutation mutation : mutations) {
            if (isUserMutation(mutation)) {
                change.addMutations(RowSpace.decodeMutation(mutation));
            }
        }
        return new CommittedEntry(change.build(), link.previousHistoryId(), false, hasValues);
    }

    private static boolean isUserMutation(Mutation mutation) {
        return RowSpace.USER.containsMutation(mutation) || RowSpace.USER_ALTERNATE.containsMutation(mutation);
    }

    /** Returns effects that decode to the same entry, without outbox rows, before-images and the like. */
    static ByteString removeInternalRows(ByteString effects) {
        return Effects.newBuilder()
                .addAllMutations(StoredMessages.parseMessage(Effects.parser(), effects).getMutationsList().stream()
                        .filter(mutation -> isUserMutation(mutation) || RowSpace.RESTORE.containsMutation(mutation))
                        .toList())
                .build()
                .toByteString();
    }

    /** Returns effects that cover the same keys. Past {@code maxBytes} of keys, decoding stops, and they cover all keys. */
    static ByteString removeValues(ByteString effects, int maxBytes) {
        CodedInputStream input = effects.newCodedInput();
        input.enableAliasing(true);
        Effects.Builder keys = Effects.newBuilder();
        try {
            for (int byteCount = 0; input.readTag() != 0; ) {
                Mutation mutation = input.readMessage(Mutation.parser(), ExtensionRegistryLite.getEmptyRegistry());
                if (mutation.hasPut()) {
                    mutation = Mutations.createPut(mutation.getPut().getKey(), ByteString.EMPTY);
                }
                byteCount += mutation.getSerializedSize();
                if (byteCount > maxBytes) {
                    return ALL_USER_KEYS;
                }
                keys.addMutations(mutation);
            }
        } catch (IOException exception) {
            throw new InvariantViolationError(
                    "Committed effects are malformed: sizeBytes=" + effects.size(), exception);
        }
        return keys.build().toByteString();
    }
}

package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.Effects;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.StoredMessages;
import java.util.List;

/**
 * What watchers see of one entry.
 *
 * @param change has no mutations if the entry changed no user row
 * @param isRestore whether the entry replaced all user rows with staged ones, which no {@code change} describes
 */
record CommittedEntry(Change change, boolean isRestore) {
    /** Every entry of a restore first changes {@link RowSpace#RESTORE}; only the last one deletes that row. */
    static CommittedEntry decodeEntry(long position, ByteString effects) {
        List<Mutation> mutations =
                StoredMessages.parseMessage(Effects.parser(), effects).getMutationsList();
        Change.Builder change = Change.newBuilder().setPosition(position);
        if (!mutations.isEmpty() && RowSpace.RESTORE.containsMutation(mutations.getFirst())) {
            return new CommittedEntry(change.build(), mutations.getFirst().hasDelete());
        }
        for (Mutation mutation : mutations) {
            if (RowSpace.USER.containsMutation(mutation) || RowSpace.USER_ALTERNATE.containsMutation(mutation)) {
                change.addMutations(RowSpace.decodeMutation(mutation));
            }
        }
        return new CommittedEntry(change.build(), false);
    }
}

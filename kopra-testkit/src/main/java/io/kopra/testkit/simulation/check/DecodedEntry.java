package io.kopra.testkit.simulation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.Mutations;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a log entry that the checks need.
 *
 * @param userMutations with the keys that clients use
 * @param stagingMutations the same for the rows that a restore stages, or has just replaced
 * @param timerMutations of the stored rows of both timer spaces
 * @param ledgerActionId the action whose ledger row the entry writes, or 0
 * @param commitId the commit whose success the entry records, or 0
 * @param addedDeadLetter its key is the dead letter's id
 */
record DecodedEntry(
        GroupState state,
        List<Mutation> userMutations,
        List<Mutation> stagingMutations,
        List<Mutation> timerMutations,
        long ledgerActionId,
        long commitId,
        @Nullable Row addedDeadLetter,
        List<ByteString> removedDeadLetterIds,
        boolean removesAllDeadLetters) {
    static DecodedEntry decodeEntry(Entry entry) {
        RowSpace userSpace = RowSpace.getUserSpace(entry.getState());
        List<Mutation> userMutations = new ArrayList<>();
        RowSpace stagingSpace = RowSpace.getStagingSpace(entry.getState());
        List<Mutation> stagingMutations = new ArrayList<>();
        List<Mutation> timerMutations = new ArrayList<>();
        long ledgerActionId = 0;
        long commitId = 0;
        Row addedDeadLetter = null;
        List<ByteString> removedDeadLetterIds = new ArrayList<>();
        boolean removesAllDeadLetters = false;
        try {
            for (Mutation stored : Effects.parseFrom(entry.getEffects()).getMutationsList()) {
                if (userSpace.containsMutation(stored)) {
                    Mutation mutation = userSpace.decodeMutation(stored);
                    userMutations.add(mutation);
                    if (Ledger.isLedgerRow(mutation.getPut())) {
                        ledgerActionId = Ledger.decodeActionId(mutation.getPut().getValue());
                    }
                } else if (stagingSpace.containsMutation(stored)) {
                    stagingMutations.add(stagingSpace.decodeMutation(stored));
                } else if (RowSpace.TIMERS.containsMutation(stored)
                        || RowSpace.TIMERS_ALTERNATE.containsMutation(stored)) {
                    timerMutations.add(stored);
                } else if (RowSpace.TRANSACTION_IDS.containsMutation(stored) && stored.hasPut()) {
                    TransactionRecord record =
                            TransactionRecord.parseFrom(stored.getPut().getValue());
                    commitId = record.hasError() || record.getIsResultErased()
                            ? 0
                            : ActionRegistry.decodeId(stored.getPut().getKey());
                } else if (RowSpace.DEAD_LETTERS.containsMutation(stored) && stored.hasPut()) {
                    addedDeadLetter = Mutations.createRow(
                            RowSpace.decodeKey(stored.getPut().getKey()),
                            StoredDeadLetter.parseFrom(stored.getPut().getValue())
                                    .getDeadLetter()
                                    .toByteString());
                } else if (RowSpace.DEAD_LETTERS.containsMutation(stored) && stored.hasDeleteRange()) {
                    removesAllDeadLetters = true;
                } else if (RowSpace.DEAD_LETTERS.containsMutation(stored)) {
                    removedDeadLetterIds.add(RowSpace.decodeKey(stored.getDelete()));
                }
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
        return new DecodedEntry(
                entry.getState(),
                userMutations,
                stagingMutations,
                timerMutations,
                ledgerActionId,
                commitId,
                addedDeadLetter,
                removedDeadLetterIds,
                removesAllDeadLetters);
    }

    static DeadLetter decodeDeadLetter(ByteString value) {
        try {
            return DeadLetter.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}

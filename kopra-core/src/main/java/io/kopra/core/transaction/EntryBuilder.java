package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.RowReader;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import org.jspecify.annotations.Nullable;

/** The effects and state of the entry that one call would append. Its reads do not see its own mutations. */
final class EntryBuilder {
    private static final int POSITION_BITS = 48;

    /** Further mutations are encoded early, so that no garbage collection finds many alive. */
    private static final int MAX_DECODED_MUTATIONS = 1_000;

    private final EvaluationContext context;
    private final Effects.Builder effects = Effects.newBuilder();
    private final GroupState.Builder state;
    private ByteString earlierEffects = ByteString.EMPTY;

    EntryBuilder(EvaluationContext context) {
        this.context = context;
        this.state = context.state().toBuilder();
    }

    /** Returns the end of the log that this entry follows. */
    EvaluationContext getContext() {
        return context;
    }

    /** Returns the client position of this entry. */
    long getPosition() {
        return ClientPositions.computePosition(context.logPosition() + 1, context.shardOffset(), state);
    }

    /**
     * The recovery of a lost majority reuses log positions. Its count keeps the new sequences above the high-water marks that
     * receivers have from the lost log.
     */
    MessageSequence createSequence(int index) {
        return MessageSequence.newBuilder()
                .setPosition((long) state.getRecoveryCount() << POSITION_BITS | (context.logPosition() + 1))
                .setIndex(index)
                .build();
    }

    /** Returns the state after this entry, for modification. */
    GroupState.Builder getState() {
        return state;
    }

    @Nullable
    ByteString readValue(RowSpace space, ByteString key) {
        return context.rows().getValue(space.encodeKey(key));
    }

    RowReader getUserRows() {
        return new RowSpaceReader(
                RowSpace.getUserSpace(context.state()), context.action().meteredRows());
    }

    void addMutation(Mutation storedMutation) {
        if (effects.getMutationsCount() == MAX_DECODED_MUTATIONS) {
            earlierEffects = earlierEffects.concat(effects.build().toByteString());
            effects.clear();
        }
        effects.addMutations(storedMutation);
    }

    boolean hasMutations() {
        return effects.getMutationsCount() > 0;
    }

    Evaluation.Append buildAppend(Response response) {
        ByteString encodedEffects = effects.build().toByteString();
        if (!earlierEffects.isEmpty()) {
            encodedEffects = UnsafeByteOperations.unsafeWrap(
                    earlierEffects.concat(encodedEffects).toByteArray());
        }
        Evaluation.Append append = new Evaluation.Append(response, encodedEffects, state.build());
        return state.hasCut() ? BackupCuts.preserveCut(append, context) : append;
    }
}

package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive effects that lie on top of the store. A get searches a few small ones in their encoding; otherwise
 * they are decoded at the first read. One thread uses an overlay at a time.
 */
public final class RowOverlay {
    private static final int MAX_SEARCHED_BYTES = 64 << 10;

    /** A decoded put: its mutation, row, key, value and map entry. */
    private static final long MUTATION_OVERHEAD_BYTES = 160;

    private final List<ByteString> undecodedEffects;
    private @Nullable WriteBuffer decodedEffects;
    private int effectsCount;

    /** Once this passes its limit, decoding costs less than further searches. */
    private long searchedBytes;

    /** Takes ownership of {@code effects}, oldest first. */
    public RowOverlay(List<ByteString> effects) {
        undecodedEffects = effects;
        effectsCount = effects.size();
    }

    /** Returns what the objects of {@code effects} take in an overlay that has decoded them, besides keys and values. */
    static long estimateOverheadBytes(ByteString effects) {
        return MUTATION_OVERHEAD_BYTES * EffectsCursor.countMutations(effects);
    }

    public void addEffects(ByteString effects) {
        undecodedEffects.add(effects);
        effectsCount++;
    }

    public int getEffectsCount() {
        return effectsCount;
    }

    public RowReader readThrough(RowReader base) {
        if (effectsCount == 0) {
            return base;
        }
        return new RowReader() {
            @Override
            public @Nullable ByteString getValue(ByteString key) {
                return findValue(key, base);
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return decodeEffects().readThrough(base).scanRows(scan);
            }
        };
    }

    private @Nullable ByteString findValue(ByteString key, RowReader base) {
        for (ByteString effects : undecodedEffects.reversed()) {
            searchedBytes += effects.size();
            if (searchedBytes > MAX_SEARCHED_BYTES) {
                return decodeEffects().readThrough(base).getValue(key);
            }
            boolean isAffected = false;
            ByteString value = null;
            for (EffectsCursor cursor = new EffectsCursor(effects); cursor.advanceMutation(); ) {
                if (cursor.affectsKey(key)) {
                    isAffected = true;
                    value = cursor.getKind() == Mutation.KindCase.PUT ? cursor.getValue() : null;
                }
            }
            if (isAffected) {
                return value;
            }
        }
        return (decodedEffects == null ? base : decodedEffects.readThrough(base)).getValue(key);
    }

    private WriteBuffer decodeEffects() {
        if (decodedEffects == null) {
            decodedEffects = new WriteBuffer();
        }
        for (ByteString effects : undecodedEffects) {
            StoredMessages.parseMessage(Effects.parser(), effects)
                    .getMutationsList()
                    .forEach(decodedEffects::applyMutation);
        }
        undecodedEffects.clear();
        return decodedEffects;
    }
}

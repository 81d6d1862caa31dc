package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.api.WriteBuffer;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive effects that lie on top of the store. They are decoded only when a row is read, which a typical
 * optimistic commit never does. One thread uses an overlay at a time.
 */
public final class RowOverlay {
    private final List<ByteString> undecodedEffects;
    private @Nullable WriteBuffer decodedEffects;
    private int effectsCount;

    /** Takes ownership of {@code effects}, oldest first. */
    public RowOverlay(List<ByteString> effects) {
        undecodedEffects = effects;
        effectsCount = effects.size();
    }

    public void addEffects(ByteString effects) {
        undecodedEffects.add(effects);
        effectsCount++;
    }

    public int getEffectsCount() {
        return effectsCount;
    }

    RowReader readThrough(RowReader base) {
        if (effectsCount == 0) {
            return base;
        }
        if (decodedEffects == null) {
            decodedEffects = new WriteBuffer();
        }
        for (ByteString effects : undecodedEffects) {
            StoredMessages.parseMessage(Effects.parser(), effects)
                    .getMutationsList()
                    .forEach(decodedEffects::applyMutation);
        }
        undecodedEffects.clear();
        return decodedEffects.readThrough(base);
    }
}

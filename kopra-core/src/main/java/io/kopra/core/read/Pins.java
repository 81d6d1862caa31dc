package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.core.NodeContext;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The positions that read-only transactions hold. Each is a snapshot of the store, so it costs writes nothing. */
final class Pins {
    private static final int MAX_PINS = 4096;
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int SMALL_EFFECTS_BYTES = 64 << 10;
    private static final int SITE_BITS = 3;

    /** A group's rows at one position. */
    static final class Pin {
        final String groupId;
        final long position;
        final GroupState state;
        private final StoreSnapshot snapshot;
        private final ByteString groupKey;
        private final List<ByteString> unwrittenEffects;
        private long expiryNanos;
        /** The reads in progress, plus one while the pin is in the table. */
        private int referenceCount = 1;

        private Pin(Replica replica, long position, StoreSnapshot snapshot) {
            this.snapshot = snapshot;
            groupId = replica.getGroupId();
            this.position = position;
            state = replica.getState();
            groupKey = replica.createGroupKey();
            unwrittenEffects = replica.copyUnwrittenEffects();
        }

        private void releaseReference() {
            if (--referenceCount == 0) {
                snapshot.close();
            }
        }
    }

    private final NodeContext context;
    private final Map<Long, Pin> pins = new LinkedHashMap<>();

    private final long maxEffectsBytes;
    private long effectsBytes;

    /** {@code maxEffectsBytes} bounds the effects that pins keep on the heap because their snapshots lack them. */
    Pins(NodeContext context, long maxEffectsBytes) {
        this.context = context;
        this.maxEffectsBytes = maxEffectsBytes;
    }

    /** Returns the site whose node holds the pin. */
    static int getPinSite(long pinId) {
        return (int) (pinId & ((1 << SITE_BITS) - 1));
    }

    /** A replica's effects reach the store within milliseconds, so a read that they fail succeeds when it is repeated. */
    boolean hasRoomFor(Replica replica) {
        long addedBytes = countBytes(replica.copyUnwrittenEffects());
        // One large transaction must not use up the room for the groups that always have small unwritten effects.
        long maxBytes = addedBytes <= SMALL_EFFECTS_BYTES ? maxEffectsBytes : maxEffectsBytes / 2;
        return pins.size() < MAX_PINS && (addedBytes == 0 || effectsBytes + addedBytes <= maxBytes);
    }

    private static long countBytes(List<ByteString> effects) {
        return effects.stream().mapToLong(ByteString::size).sum();
    }

    /** Pins the replica's commit position, and returns the pin's id. */
    long createPin(Replica replica) {
        long pinId = context.runtime().environment().random().nextLong(1, 1L << 50) << SITE_BITS | context.getSite();
        Pin pin = new Pin(
                replica,
                context.getClientPosition(replica),
                context.runtime().environment().storage().acquireSnapshot());
        pin.expiryNanos = context.getNowNanos() + IDLE_TIMEOUT_NANOS;
        pins.put(pinId, pin);
        effectsBytes += countBytes(pin.unwrittenEffects);
        return pinId;
    }

    @Nullable
    Pin findPin(long pinId, String groupId) {
        Pin pin = pins.get(pinId);
        return pin != null && pin.groupId.equals(groupId) ? pin : null;
    }

    <T> void queryPin(Pin pin, Function<RowReader, T> query, Consumer<T> onResult) {
        pin.expiryNanos = context.getNowNanos() + IDLE_TIMEOUT_NANOS;
        pin.referenceCount++;
        RowView rows = new RowView(pin.snapshot, pin.groupKey, new RowOverlay(new ArrayList<>(pin.unwrittenEffects)));
        context.runtime().environment().workers().submitJob(() -> query.apply(rows), result -> {
            pin.releaseReference();
            onResult.accept(result);
        });
    }

    void releasePin(long pinId) {
        Pin pin = pins.remove(pinId);
        if (pin != null) {
            effectsBytes -= countBytes(pin.unwrittenEffects);
            pin.releaseReference();
        }
    }

    void expirePins() {
        long nowNanos = context.getNowNanos();
        pins.entrySet().stream()
                .filter(pin -> pin.getValue().expiryNanos <= nowNanos)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::releasePin);
    }
}

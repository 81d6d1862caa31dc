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

        private Pin(Replica replica, StoreSnapshot snapshot) {
            this.snapshot = snapshot;
            groupId = replica.getGroupId();
            position = replica.getCommitPosition();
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

    Pins(NodeContext context) {
        this.context = context;
    }

    /** Returns the site whose node holds the pin. */
    static int getPinSite(long pinId) {
        return (int) (pinId & ((1 << SITE_BITS) - 1));
    }

    boolean isFull() {
        return pins.size() >= MAX_PINS;
    }

    /** Pins the replica's commit position, and returns the pin's id. */
    long createPin(Replica replica) {
        long pinId = context.runtime().environment().random().nextLong(1, 1L << 50) << SITE_BITS | context.getSite();
        Pin pin = new Pin(replica, context.runtime().environment().storage().acquireSnapshot());
        pin.expiryNanos = context.getNowNanos() + IDLE_TIMEOUT_NANOS;
        pins.put(pinId, pin);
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

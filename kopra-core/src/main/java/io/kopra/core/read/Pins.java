package io.kopra.core.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.ReadVersion;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.FieldReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The positions that read-only transactions hold. Each is a snapshot of the store, so it costs writes nothing. */
final class Pins {
    static final int MAX_PINS = 4096;

    /** A connection gets a pin only while it leaves this many free for each that it has, so it holds 1,024 at most. */
    private static final int FREE_PINS_PER_OWNED_PIN = 3;

    /** A certificate leaves one pin free for each so many that it has, so it holds 3,072 at most. */
    private static final int CERTIFICATE_PINS_PER_FREE_PIN = 3;

    /** Several processes may share a certificate, so the first pins of each connection may take it to 3,584. */
    private static final int CERTIFICATE_PINS_PER_FREE_FIRST_PIN = 7;

    private static final int FIRST_PIN_COUNT = 4;

    /** The time that a client has to continue on a new connection, unless other clients need the pin's slot. */
    private static final long RECONNECT_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /** After this time, a pin that was neither used nor confirmed yields its slot: its id has not reached its client. */
    private static final long CONFIRMATION_TIMEOUT_NANOS =
            Duration.ofSeconds(30).toNanos();

    /** How often a node announces its open connections to the holders of their pins. */
    static final long ANNOUNCEMENT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * A node that stops reports no closed connection. Its last announcement may precede the stop by one interval. The holder counts
     * intervals and not time, so that its own pause ends no pin.
     */
    private static final long MAX_MISSED_ANNOUNCEMENTS = RECONNECT_TIMEOUT_NANOS / ANNOUNCEMENT_INTERVAL_NANOS + 1;

    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int SMALL_EFFECTS_BYTES = 64 << 10;
    /** A pin id ends with the id of the member that holds the pin, which keeps it when the shard moves away. */
    private static final int MEMBER_BITS = 20;

    /** A group's rows at one position. */
    static final class Pin {
        final String groupId;
        final ReadVersion version;
        final GroupState state;
        private final StoreSnapshot snapshot;
        private final ByteString groupKey;
        private final List<ByteString> unwrittenEffects;
        private final long id;
        private final long certificateId;
        private long expiryNanos;
        /** {@link Long#MAX_VALUE} once the pin is confirmed. */
        private long confirmationDeadlineNanos = Long.MAX_VALUE;
        /** The connection that used the pin last, or 0 if that one is closed or the node itself did. */
        private long connectionId;
        /** Whether another node has that connection. */
        private boolean isForwarded;

        private int missedAnnouncementCount;
        /** The reads in progress, plus one while the pin is in the table. */
        private int referenceCount = 1;

        private Pin(long id, long certificateId, Replica replica, ReadVersion version, StoreSnapshot snapshot) {
            this.id = id;
            this.certificateId = certificateId;
            this.snapshot = snapshot;
            groupId = replica.getGroupId();
            this.version = version;
            state = replica.getState();
            groupKey = replica.getGroupKey();
            unwrittenEffects = replica.copyUnwrittenEffects();
            // Small effects share the memory of their frame, which no pin must keep.
            unwrittenEffects.replaceAll(effects -> effects.size() > FieldReader.MAX_SHARED_INPUT_BYTES
                    ? effects
                    : UnsafeByteOperations.unsafeWrap(effects.toByteArray()));
        }

        /** Each read of the pin decodes its effects. */
        boolean hasLargeEffects() {
            return countBytes(unwrittenEffects) > SMALL_EFFECTS_BYTES;
        }

        private void releaseReference() {
            if (--referenceCount == 0) {
                snapshot.close();
            }
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Map<Long, Pin> pins = new LinkedHashMap<>();
    private final Multiset<Long> pinCountsByConnection = HashMultiset.create();
    private final Multiset<Long> pinCountsByCertificate = HashMultiset.create();

    /** The pins of closed connections, and those whose confirmation is overdue. */
    private final LinkedHashSet<Long> disconnectedPinIds = new LinkedHashSet<>();

    private final MemoryAccount effectsMemory;
    private long nextAnnouncementCheckNanos = Long.MIN_VALUE;

    Pins(NodeRuntime runtime, LocalVoter localVoter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        effectsMemory = runtime.getAccount(MemoryUse.PINNED_EFFECTS);
    }

    static int getPinMemberId(long pinId) {
        return (int) (pinId & ((1 << MEMBER_BITS) - 1));
    }

    /**
     * Returns whether the client of {@code call} may pin the replica, and releases pins that no client holds as needed for that. A
     * replica's effects reach the store within milliseconds, so a read that they fail succeeds when it is repeated.
     */
    boolean tryMakeRoom(Replica replica, Call call) {
        while (!hasFreeSlot(call) && !disconnectedPinIds.isEmpty()) {
            releasePin(disconnectedPinIds.getFirst());
        }
        long addedBytes = countBytes(replica.copyUnwrittenEffects());
        // One large transaction must not use up the room for the groups that always have small unwritten effects.
        long maxBytes =
                addedBytes <= SMALL_EFFECTS_BYTES ? effectsMemory.getMaxBytes() : effectsMemory.getLimitBytes() / 2;
        return hasFreeSlot(call) && (addedBytes == 0 || effectsMemory.getUsedBytes() + addedBytes <= maxBytes);
    }

    private boolean hasFreeSlot(Call call) {
        int connectionPinCount = pinCountsByConnection.count(call.getConnectionId());
        int pinsPerFreePin = connectionPinCount < FIRST_PIN_COUNT
                ? CERTIFICATE_PINS_PER_FREE_FIRST_PIN
                : CERTIFICATE_PINS_PER_FREE_PIN;
        return MAX_PINS - pins.size()
                > Math.max(
                        FREE_PINS_PER_OWNED_PIN * connectionPinCount,
                        pinCountsByCertificate.count(call.getCertificateId()) / pinsPerFreePin);
    }

    private static long countBytes(List<ByteString> effects) {
        return effects.stream().mapToLong(ByteString::size).sum();
    }

    /** Pins the replica's commit position, and returns the pin's id. */
    long createPin(Replica replica, PendingCall pendingCall) {
        Call call = pendingCall.getCall();
        long pinId = runtime.environment().random().nextLong(1, Long.MAX_VALUE >> MEMBER_BITS) << MEMBER_BITS
                | localVoter.topology().getMemberId();
        Pin pin = new Pin(
                pinId,
                call.getCertificateId(),
                replica,
                localVoter.getReadVersion(replica),
                runtime.environment().storage().acquireSnapshot());
        assignPinToCaller(pin, pendingCall);
        if (call.getConnectionId() != 0) {
            pin.confirmationDeadlineNanos = runtime.getNowNanos() + CONFIRMATION_TIMEOUT_NANOS;
        }
        pinCountsByCertificate.add(pin.certificateId);
        pins.put(pinId, pin);
        effectsMemory.addBytes(countBytes(pin.unwrittenEffects));
        return pinId;
    }

    @Nullable
    Pin findPin(long pinId, String groupId) {
        Pin pin = pins.get(pinId);
        return pin != null && pin.groupId.equals(groupId) ? pin : null;
    }

    /** Moves the pin to the connection of {@code pendingCall}, or records a confirmation or that its connection has closed. */
    void recordUse(Pin pin, PendingCall pendingCall) {
        Call call = pendingCall.getCall();
        if (call.getConfirmsPin() && pin.connectionId != call.getConnectionId()) {
            return;
        }
        if (!call.getIsConnectionClosed()) {
            assignPinToCaller(pin, pendingCall);
        } else if (pin.connectionId == call.getConnectionId()) {
            assignPin(pin, 0, RECONNECT_TIMEOUT_NANOS);
            disconnectedPinIds.add(pin.id);
        }
    }

    void recordOpenConnections(Set<Long> connectionIds) {
        for (Pin pin : pins.values()) {
            if (connectionIds.contains(pin.connectionId)) {
                pin.missedAnnouncementCount = 0;
            }
        }
    }

    private void assignPinToCaller(Pin pin, PendingCall call) {
        assignPin(pin, call.getCall().getConnectionId(), IDLE_TIMEOUT_NANOS);
        pin.isForwarded = call.getOrigin().sender() != null;
    }

    private void assignPin(Pin pin, long connectionId, long timeoutNanos) {
        pinCountsByConnection.remove(pin.connectionId);
        if (connectionId != 0) {
            pinCountsByConnection.add(connectionId);
        }
        disconnectedPinIds.remove(pin.id);
        pin.connectionId = connectionId;
        pin.missedAnnouncementCount = 0;
        pin.confirmationDeadlineNanos = Long.MAX_VALUE;
        pin.expiryNanos = runtime.getNowNanos() + timeoutNanos;
    }

    <T> void queryPin(Pin pin, Function<RowView, T> query, Consumer<T> onResult) {
        pin.referenceCount++;
        RowView rows = new RowView(pin.snapshot, pin.groupKey, new RowOverlay(new ArrayList<>(pin.unwrittenEffects)));
        runtime.environment().workers().submitJob(() -> query.apply(rows), result -> {
            pin.releaseReference();
            onResult.accept(result);
        });
    }

    void releasePin(long pinId) {
        Pin pin = pins.remove(pinId);
        if (pin != null) {
            assignPin(pin, 0, 0);
            pinCountsByCertificate.remove(pin.certificateId);
            effectsMemory.addBytes(-countBytes(pin.unwrittenEffects));
            pin.releaseReference();
        }
    }

    void releaseGroupPins(String groupId) {
        pins.values().stream()
                .filter(pin -> pin.groupId.equals(groupId))
                .toList()
                .forEach(pin -> releasePin(pin.id));
    }

    void releaseAllPins() {
        List.copyOf(pins.keySet()).forEach(this::releasePin);
    }

    void expirePins() {
        long nowNanos = runtime.getNowNanos();
        if (nowNanos >= nextAnnouncementCheckNanos && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            nextAnnouncementCheckNanos = nowNanos + ANNOUNCEMENT_INTERVAL_NANOS;
            pins.values().stream()
                    .filter(pin -> pin.isForwarded && pin.connectionId != 0)
                    .forEach(pin -> pin.missedAnnouncementCount++);
        }
        pins.entrySet().stream()
                .filter(pin -> pin.getValue().expiryNanos <= nowNanos
                        || pin.getValue().missedAnnouncementCount > MAX_MISSED_ANNOUNCEMENTS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::releasePin);
        pins.values().stream()
                .filter(pin -> pin.confirmationDeadlineNanos <= nowNanos)
                .forEach(pin -> disconnectedPinIds.add(pin.id));
    }
}

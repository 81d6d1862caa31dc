package io.kopra.core.read;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.Timers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Tracks the pins that this node's client connections use. It tells the node that holds each pin, which may be another
 * one, that the client has got the pin, that the connection is still open, and when it closes.
 */
public final class ConnectionPins {
    /** An older pin is left to its timeouts. */
    private static final int MAX_TRACKED_PINS = 16_384;

    /** Most transactions end sooner, and need no confirmation. */
    private static final long CONFIRMATION_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** A connection with unanswered reads that create or use a pin. */
    private static final class Connection {
        int pendingReadCount;
        boolean isClosed;
    }

    private final BiConsumer<Call, Consumer<Response>> callHandler;
    private final Map<Long, Connection> connectionsById = new HashMap<>();
    private final LinkedHashMap<Long, Call> closeNoticesByPinId = new LinkedHashMap<>();
    private final Set<Long> unconfirmedPinIds = new LinkedHashSet<>();
    private final Timers timers;
    private final BiConsumer<Integer, Collection<Long>> connectionAnnouncer;
    private boolean isConfirmationScheduled;
    private boolean isAnnouncementScheduled;

    /** {@code connectionAnnouncer} gets a member's id, and the ids of the open connections that use its pins. */
    public ConnectionPins(
            Timers timers,
            BiConsumer<Call, Consumer<Response>> callHandler,
            BiConsumer<Integer, Collection<Long>> connectionAnnouncer) {
        this.connectionAnnouncer = connectionAnnouncer;
        this.timers = timers;
        this.callHandler = callHandler;
    }

    /** Passes a client's call to the call handler, and records the pin that its response names. */
    public void submitCall(Call call, Consumer<Response> onResponse) {
        ReadRequest read = call.getRequest().getRead();
        long connectionId = call.getConnectionId();
        if (connectionId == 0 || (!read.getCreatesPin() && read.getPinId() == 0)) {
            callHandler.accept(call, onResponse);
            return;
        }
        Connection connection = connectionsById.computeIfAbsent(connectionId, _ -> new Connection());
        connection.pendingReadCount++;
        callHandler.accept(call, response -> {
            if (--connection.pendingReadCount == 0) {
                connectionsById.remove(connectionId);
            }
            if (read.getReleasesPin() && !response.hasError()) {
                closeNoticesByPinId.remove(read.getPinId());
                unconfirmedPinIds.remove(read.getPinId());
            } else if (response.getPinId() != 0) {
                trackPin(connection, call, response.getPinId());
            }
            onResponse.accept(response);
        });
    }

    public void closeConnection(long connectionId) {
        Connection connection = connectionsById.get(connectionId);
        if (connection != null) {
            connection.isClosed = true;
        }
        List<Call> notices = new ArrayList<>();
        closeNoticesByPinId
                .values()
                .removeIf(notice -> notice.getConnectionId() == connectionId && notices.add(notice));
        notices.forEach(notice -> callHandler.accept(notice, _ -> {}));
    }

    private void trackPin(Connection connection, Call call, long pinId) {
        Call notice = Call.newBuilder()
                .setRequest(Request.newBuilder()
                        .setGroupId(call.getRequest().getGroupId())
                        .setRead(ReadRequest.newBuilder()
                                .setConsistency(Consistency.PINNED)
                                .setPinId(pinId)))
                .setConnectionId(call.getConnectionId())
                .setIsConnectionClosed(true)
                .build();
        if (connection.isClosed) {
            callHandler.accept(notice, _ -> {});
            return;
        }
        closeNoticesByPinId.putLast(pinId, notice);
        if (closeNoticesByPinId.size() > MAX_TRACKED_PINS) {
            closeNoticesByPinId.pollFirstEntry();
        }
        if (call.getRequest().getRead().getCreatesPin()) {
            scheduleConfirmation(pinId);
        }
        scheduleAnnouncement();
    }

    private void scheduleAnnouncement() {
        if (!isAnnouncementScheduled && !closeNoticesByPinId.isEmpty()) {
            isAnnouncementScheduled = true;
            timers.scheduleAfter(Pins.ANNOUNCEMENT_INTERVAL_NANOS, this::announceConnections);
        }
    }

    private void announceConnections() {
        SetMultimap<Integer, Long> connectionIdsByMemberId = LinkedHashMultimap.create();
        closeNoticesByPinId.forEach(
                (pinId, notice) -> connectionIdsByMemberId.put(Pins.getPinMemberId(pinId), notice.getConnectionId()));
        connectionIdsByMemberId.asMap().forEach(connectionAnnouncer);
        isAnnouncementScheduled = false;
        scheduleAnnouncement();
    }

    private void scheduleConfirmation(long pinId) {
        unconfirmedPinIds.add(pinId);
        if (!isConfirmationScheduled) {
            isConfirmationScheduled = true;
            timers.scheduleAfter(CONFIRMATION_DELAY_NANOS, this::confirmPins);
        }
    }

    private void confirmPins() {
        List<Long> pinIds = List.copyOf(unconfirmedPinIds);
        unconfirmedPinIds.clear();
        isConfirmationScheduled = false;
        for (long pinId : pinIds) {
            Call closeNotice = closeNoticesByPinId.get(pinId);
            if (closeNotice != null) {
                Call confirmation = closeNotice.toBuilder()
                        .clearIsConnectionClosed()
                        .setConfirmsPin(true)
                        .build();
                callHandler.accept(confirmation, response -> {
                    if (response.hasError() && response.getError().getCode() != ErrorCode.POSITION_TOO_OLD) {
                        scheduleConfirmation(pinId);
                    }
                });
            }
        }
    }
}

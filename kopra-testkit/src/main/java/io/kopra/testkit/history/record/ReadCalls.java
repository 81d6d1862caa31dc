package io.kopra.testkit.history.record;

import io.kopra.api.KopraException;
import io.kopra.api.proto.Consistency;
import io.kopra.client.ReadMode;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.GroupState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs and records reads. Each method blocks, and returns null if the read failed. Thread-safe. */
final class ReadCalls {
    private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(10);

    private final Clients clients;
    private final Map<Integer, GroupState> newestStates = new ConcurrentHashMap<>();

    ReadCalls(Clients clients) {
        this.clients = clients;
    }

    /** Returns the newest state that a read of this recorder has returned. */
    GroupState getNewestState(int group) {
        return newestStates.getOrDefault(group, GroupState.EMPTY);
    }

    /** {@code knownPosition} is a committed position, which a read of the kind {@code AT_LEAST} asks for. */
    @Nullable
    GroupState readGroup(int group, String site, ReadKind kind, long knownPosition, RandomGenerator random) {
        long minPosition = kind == ReadKind.AT_LEAST ? knownPosition : 0;
        Duration timeout = Clients.drawTimeout(random);
        Read read = executeRead(group, site, kind, minPosition, () -> switch (kind) {
            case CURRENT -> readOnce(group, site, Consistency.CURRENT, 0, timeout);
            case SNAPSHOT -> readOnce(group, site, Consistency.SNAPSHOT, 0, timeout);
            case AT_LEAST -> readOnce(group, site, Consistency.AT_LEAST, minPosition, timeout);
            case READ_ONLY_TRANSACTION ->
                readPinned(group, site, GroupState.SUFFIX_LENGTH, Duration.ofMillis(random.nextInt(3_000)), timeout);
            case FINAL -> readPinned(group, site, Integer.MAX_VALUE, Duration.ZERO, FINAL_READ_TIMEOUT);
        });
        clients.recordCall(read, read.state() == null ? "failed reads" : "reads");
        GroupState state = read.state();
        if (state != null) {
            newestStates.merge(group, state, (first, second) -> first.position() >= second.position() ? first : second);
        }
        return state;
    }

    private Read executeRead(int group, String site, ReadKind kind, long minPosition, Supplier<GroupState> read) {
        long startNanos = clients.getHistory().getNowNanos();
        try {
            GroupState state = read.get();
            return new Read(clients.endCall(group, site, startNanos), kind, minPosition, state, null);
        } catch (KopraException e) {
            return new Read(clients.endCall(group, site, startNanos), kind, minPosition, null, e.getMessage());
        }
    }

    private GroupState readOnce(int group, String site, Consistency consistency, long minPosition, Duration timeout) {
        return GroupRows.parseState(clients.getClient(site)
                .executeRead(clients.getGroupId(group), GroupRows.createRead(consistency, minPosition), timeout));
    }

    private GroupState readPinned(int group, String site, int suffixLength, Duration pause, Duration timeout) {
        return clients.getClient(site)
                .runReadOnlyTransaction(
                        clients.getGroupId(group),
                        ReadMode.CURRENT,
                        timeout,
                        transaction -> GroupRows.readState(transaction, suffixLength, pause));
    }
}

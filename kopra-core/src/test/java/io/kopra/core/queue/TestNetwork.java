package io.kopra.core.queue;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createSend;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.RowReader;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Response;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.transaction.TestCalls;
import io.kopra.core.transaction.TestGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;

/** A dispatcher's host in virtual time. Each receiver's procedure appends its argument to a row. */
final class TestNetwork implements OutboxHost {
    static final String SENDER_ID = "tenant/sender";
    static final long MILLISECOND = 1_000_000;
    static final long ONE_WAY_NANOS = 40 * MILLISECOND;

    private static final Key LOG_KEY = Key.fromText("log");

    private record Event(long dueNanos, long order, Runnable action) {}

    final Random random;
    /** The error with which a receiver's calls fail, without effect. */
    Function<String, ErrorCode> receiverErrors = groupId -> null;
    /** The probability that a call or its response is lost, and also that it is delayed. */
    double faultProbability;

    /** The time that a byte of a call takes on the link, which carries one call at a time. */
    long nanosPerByte;
    /** Further deliveries are refused as by an overloaded node. */
    int maxAdmittedDeliveries = Integer.MAX_VALUE;

    int refusalCount;
    long sentBytes;
    boolean isHandlerBroken;
    boolean isQuotaFull;
    long leaderClockOffsetMillis;
    int deliveryCount;
    int redeliveryCount;
    long maxInFlightBytes;
    int maxRunningQueryCount;
    Call lastDelivery;
    boolean isRecovered;
    OutboxDispatcher dispatcher;

    private final Map<String, TestGroup> groups = new HashMap<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::order));
    private final int maxStreamCount;
    private long inFlightBytes;
    private int runningQueryCount;
    private int admittedDeliveryCount;
    private long linkFreeNanos;
    private long nowNanos;
    private long nextOrder;

    TestNetwork(long seed, int maxStreamCount) {
        this.random = new Random(seed);
        this.maxStreamCount = maxStreamCount;
        changeLeader();
    }

    TestGroup getGroup(String groupId) {
        return groups.computeIfAbsent(groupId, _ -> new TestGroup(this::handleMessage));
    }

    /** Returns the arguments that the group has applied, in order. */
    List<String> listApplied(String groupId) {
        ByteString log = getGroup(groupId)
                .executeQuery(Query.newBuilder().setGet(LOG_KEY.bytes()))
                .getValue();
        return log.toStringUtf8().lines().toList();
    }

    /** Starts a new dispatcher. The calls of the previous one stay in flight. */
    void changeLeader() {
        if (dispatcher != null) {
            dispatcher.stopDelivery(SENDER_ID);
        }
        dispatcher = new OutboxDispatcher(this, MemoryAccount.createDetached(8 << 20), maxStreamCount);
        reportState(SENDER_ID);
    }

    Response commitCall(Call call) {
        String groupId = call.getRequest().getGroupId();
        Response response = getGroup(groupId).submitCall(dispatcher.attachReceipts(call));
        reportState(groupId);
        return response;
    }

    void sendMessage(String argument, List<String> receiverGroupIds) {
        assertThat(commitCall(createCall(SENDER_ID, createSend(argument, receiverGroupIds)))
                        .hasError())
                .isFalse();
    }

    void runForMillis(long durationMillis) {
        long endNanos = nowNanos + durationMillis * MILLISECOND;
        while (!events.isEmpty() && events.peek().dueNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    boolean isIdle() {
        return events.isEmpty();
    }

    @Override
    public long getNowNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return getMajorityMillis() + leaderClockOffsetMillis;
    }

    @Override
    public long getMajorityMillis() {
        return TestGroup.START_MILLIS + nowNanos / MILLISECOND;
    }

    @Override
    public void scheduleAfter(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, nextOrder++, action));
    }

    @Override
    public boolean isRecovered(String groupId) {
        return isRecovered;
    }

    @Override
    public void submitCall(Call call, Consumer<Response> onResponse) {
        lastDelivery = call.hasDelivery() ? call : lastDelivery;
        deliveryCount += call.hasDelivery() ? 1 : 0;
        redeliveryCount += call.getDelivery().getIsRedelivery() ? 1 : 0;
        if (isFaulty()) {
            onResponse.accept(createError(ErrorCode.OVERLOADED));
            return;
        }
        int deliveryWeight = call.hasDelivery() ? 1 : 0;
        if (admittedDeliveryCount + deliveryWeight > maxAdmittedDeliveries) {
            refusalCount++;
            onResponse.accept(Response.newBuilder()
                    .setError(KopraException.createNodeOverloadError("test"))
                    .build());
            return;
        }
        admittedDeliveryCount += deliveryWeight;
        sentBytes += call.getSerializedSize();
        inFlightBytes += call.getSerializedSize();
        maxInFlightBytes = Math.max(maxInFlightBytes, inFlightBytes);
        Consumer<Response> onArrival = response -> {
            admittedDeliveryCount -= deliveryWeight;
            inFlightBytes -= call.getSerializedSize();
            onResponse.accept(response);
        };
        linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + call.getSerializedSize() * nanosPerByte;
        long transferNanos = linkFreeNanos - nowNanos;
        long timeoutNanos = call.getRequest().getTimeoutMillis() * MILLISECOND;
        if (transferNanos > timeoutNanos) {
            scheduleAfter(timeoutNanos, () -> onArrival.accept(createError(ErrorCode.OUTCOME_UNKNOWN)));
            scheduleAfter(transferNanos, () -> commitCall(call));
            return;
        }
        if (isFaulty()) {
            // The call times out, and takes effect much later.
            scheduleAfter(ONE_WAY_NANOS, () -> onArrival.accept(createError(ErrorCode.OUTCOME_UNKNOWN)));
            scheduleAfter(random.nextLong(3_000 * MILLISECOND), () -> commitCall(call));
            return;
        }
        scheduleAfter(transferNanos + ONE_WAY_NANOS + (isFaulty() ? random.nextLong(ONE_WAY_NANOS) : 0), () -> {
            ErrorCode error = receiverErrors.apply(call.getRequest().getGroupId());
            Response response = error == null ? commitCall(call) : createError(error);
            scheduleAfter(ONE_WAY_NANOS, () -> onArrival.accept(response));
        });
    }

    @Override
    public <T> void queryRows(
            String groupId, Function<RowReader, T> query, Consumer<T> onResult, Runnable onLeadershipLoss) {
        T result = query.apply(getGroup(groupId));
        maxRunningQueryCount = Math.max(maxRunningQueryCount, ++runningQueryCount);
        scheduleAfter(MILLISECOND, () -> {
            runningQueryCount--;
            onResult.accept(result);
        });
    }

    private void reportState(String groupId) {
        GroupState state = getGroup(groupId).state;
        if (state.getOutboxMessageCount() > 0) {
            dispatcher.handleCommit(
                    groupId,
                    state,
                    getGroup(groupId).getPosition(),
                    getGroup(groupId).log.getLast().toByteString());
        } else {
            dispatcher.stopDelivery(groupId);
        }
    }

    private boolean isFaulty() {
        return random.nextDouble() < faultProbability;
    }

    /** The argument {@code >GROUP} is also passed on to that group. */
    private ByteString handleMessage(Transaction transaction, ByteString argument) {
        String text = argument.toStringUtf8().strip();
        ByteString log = Objects.requireNonNullElse(transaction.getValue(LOG_KEY), ByteString.EMPTY);
        transaction.putValue(LOG_KEY, log.concat(encodeText(text + "\n")));
        if (isHandlerBroken && text.equals("broken")) {
            throw new IllegalStateException("broken");
        }
        if (isQuotaFull && text.equals("large")) {
            throw ProcedureRefusedException.createRetryable("OVER_QUOTA", "The quota is full");
        }
        if (text.startsWith(">")) {
            transaction.enqueueCall(text.substring(1), TestCalls.PROCEDURE_NAME, encodeText("relayed"));
        }
        return ByteString.EMPTY;
    }

    private static Response createError(ErrorCode code) {
        return Response.newBuilder()
                .setError(KopraException.createError(code, "test"))
                .build();
    }
}

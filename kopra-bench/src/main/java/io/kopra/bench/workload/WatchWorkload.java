package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_CHANGE_COUNT;

import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Shards;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ShardMap;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import io.kopra.bench.workload.PendingEffects.Effect;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.ReadMode;
import io.kopra.client.TransactionResult;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One watch for each of many groups on one node of the first site, and increments of a counter in a few of them. */
final class WatchWorkload implements Workload {
    private static final int SITE = 0;
    private static final int MAX_SETTLING_ROUNDS = 5;
    private static final int MAX_SETTLING_MILLIS = 5_000;
    private static final int GROUPS_PER_SETTLING_MILLI = 10;
    private static final Key COUNTER_KEY = Key.fromElements("counter");
    private static final ConditionalWrite INCREMENT =
            new ConditionalWriteBuilder().addLong(COUNTER_KEY, 1).build();

    private final RunContext context;
    private final Traffic traffic;
    private final int memberId;
    private final List<String> groupIds;
    private final GroupLedger ledger;
    private final PendingEffects notifications;
    private @Nullable Long heapBytesBefore;
    private @Nullable Long heapBytesAfter;

    WatchWorkload(RunContext context) {
        ShardMap shardMap = context.shardMap();
        this.context = context;
        this.traffic = context.traffic();
        this.memberId = shardMap.getShards(0).getMemberIds(SITE);
        this.groupIds = IntStream.iterate(0, number -> number + 1)
                .mapToObj(context.groups()::formatId)
                .filter(groupId -> shardMap.getShards(Shards.computeShard(groupId, shardMap.getShardsCount()))
                                .getMemberIds(SITE)
                        == memberId)
                .limit(context.groups().count())
                .toList();
        this.ledger = new GroupLedger(groupIds.size());
        this.notifications = new PendingEffects(traffic, Operation.NOTIFY, BudgetClass.NOTIFICATION);
    }

    @Override
    public void loadGroups() throws InterruptedException {
        Committed[] commits = new Committed[groupIds.size()];
        context.sweeper()
                .loadGroups(
                        groupIds.size(),
                        group -> commits[group] =
                                context.createGroup(groupIds.get(group), SITE, COUNTER_KEY, Counters.encodeCounter(0)));
        heapBytesBefore = measureSettledHeapBytes();
        IntStream.range(0, groupIds.size())
                .forEach(group -> context.getSites()
                        .getClient(SITE)
                        .watchGroup(
                                groupIds.get(group),
                                commits[group].position(),
                                commits[group].historyId(),
                                change -> observeChange(group, change)));
    }

    @Override
    public LongConsumer createSource(RandomGenerator random, double ratePerSecond) {
        return arrivalNanos -> startIncrement(random.nextInt(groupIds.size()), arrivalNanos);
    }

    @Override
    public void verifyGroups() throws InterruptedException {
        notifications.awaitEffects(context.getDeliveryTimeout());
        heapBytesAfter = measureHeapBytes();
        context.sweeper().verifyGroups(groupIds::get, group -> {
            String groupId = groupIds.get(group);
            long counter = Counters.decodeCounter(context.getSites()
                    .getBlockingClient(SITE)
                    .getValue(groupId, COUNTER_KEY, ReadMode.CURRENT, GroupSweeper.TIMEOUT)
                    .value());
            traffic.checkCount(
                    groupId,
                    "increments",
                    counter,
                    ledger.getValue(group, CHANGE_COUNT),
                    ledger.getValue(group, UNKNOWN_CHANGE_COUNT));
            traffic.getFindings().countVerifiedGroup();
        });
    }

    @Override
    public @Nullable Long getBytesPerWatch() {
        return heapBytesBefore == null || heapBytesAfter == null
                ? null
                : (heapBytesAfter - heapBytesBefore) / groupIds.size();
    }

    private void startIncrement(int group, long arrivalNanos) {
        String groupId = groupIds.get(group);
        BudgetClass budgetClass = BudgetClass.classifyWrite(ledger.noteWrite(group, arrivalNanos), false);
        Arrival arrival = traffic.beginArrival(Operation.INCREMENT, arrivalNanos, SITE, SITE, budgetClass);
        traffic.trackWrite(
                arrival,
                groupId,
                context.getSites()
                        .getClient(SITE)
                        .commitConditionalWrite(
                                groupId, INCREMENT, context.options().getTimeout())
                        .thenApply(outcome -> new TransactionResult<>(outcome, groupId)),
                new Traffic.WriteHandler<>() {
                    @Override
                    public boolean handleCommit(long position, String committedGroupId) {
                        notifications.expectEffect(new Effect(committedGroupId, position), SITE, System.nanoTime());
                        ledger.addToValue(group, CHANGE_COUNT, 1);
                        return true;
                    }

                    @Override
                    public void handleUnknownOutcome() {
                        ledger.addToValue(group, UNKNOWN_CHANGE_COUNT, 1);
                    }
                });
    }

    /** A watcher must see the counter's values in order, each once. */
    private void observeChange(int group, Change change) {
        String groupId = groupIds.get(group);
        notifications.observeEffect(new Effect(groupId, change.getPosition()));
        long counter = Counters.decodeCounter(change.getMutations(0).getPut().getValue());
        int expectedCounter = ledger.addToValue(group, SEQUENCE, 1);
        if (counter != expectedCounter) {
            traffic.getFindings()
                    .reportViolation(groupId, "change %d of a watch has counter %d", expectedCounter, counter);
        }
    }

    /** Waits until the node has released the state of the load, whose release would otherwise offset the watches. */
    private @Nullable Long measureSettledHeapBytes() throws InterruptedException {
        Long heapBytes = measureHeapBytes();
        for (int round = 0; round < MAX_SETTLING_ROUNDS && heapBytes != null; round++) {
            long previousBytes = heapBytes;
            Thread.sleep(Math.min(groupIds.size() / GROUPS_PER_SETTLING_MILLI, MAX_SETTLING_MILLIS));
            heapBytes = measureHeapBytes();
            if (heapBytes != null && heapBytes > 0.99 * previousBytes) {
                break;
            }
        }
        return heapBytes;
    }

    private @Nullable Long measureHeapBytes() {
        return context.monitor()
                .measureLiveHeapBytes(context.shardMap().getMembersList().stream()
                        .filter(member -> member.getMemberId() == memberId)
                        .findFirst()
                        .orElseThrow());
    }
}

package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.BASE_SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_CHECKSUM;
import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_CHANGE_COUNT;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Row;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import io.kopra.client.ReadMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * The action on which other stores are compared: an optimistic transaction that reads a root row, and commits it with a
 * message row, an index row and a counter row.
 */
final class MailWriteWorkload implements Workload {
    private static final int ROOT = 0;
    private static final int COUNTER = 1;
    private static final int INDEX = 2;
    private static final int MESSAGES = 3;
    private static final Key ROOT_KEY = Key.fromElements(ROOT);
    private static final Key COUNTER_KEY = Key.fromElements(COUNTER);
    private static final int COUNTER_ROW_BYTES = 32;
    private static final int INDEX_ROW_BYTES = 64;

    private final RunContext context;
    private final GroupSet groups;
    private final Traffic traffic;
    private final GroupLedger ledger;

    MailWriteWorkload(RunContext context) {
        this.context = context;
        this.groups = context.groups();
        this.traffic = context.traffic();
        this.ledger = new GroupLedger(groups.count());
    }

    @Override
    public void loadGroups() throws InterruptedException {
        context.sweeper().loadGroups(groups.count(), group -> {
            String groupId = groups.formatId(group);
            int home = groups.getHome(group);
            if (!context.options().reusesGroups) {
                context.createGroup(groupId, home, ROOT_KEY, createCounterRow(0, group));
                return;
            }
            ByteString root = context.getSites()
                    .getBlockingClient(home)
                    .getValue(groupId, ROOT_KEY, ReadMode.CURRENT, GroupSweeper.TIMEOUT)
                    .value();
            if (root == null || root.size() != COUNTER_ROW_BYTES) {
                throw RunContext.createMissingGroupException(groupId);
            }
            ledger.raiseValue(group, BASE_SEQUENCE, Payloads.readLong(root, 0));
            ledger.raiseValue(group, SEQUENCE, Payloads.readLong(root, 0));
        });
    }

    @Override
    public LongConsumer createSource(RandomGenerator random, double ratePerSecond) {
        double remoteFraction = context.options().usesUniformSites ? 1 - 1.0 / groups.siteCount() : 0;
        return arrivalNanos -> {
            int group = random.nextInt(groups.count());
            int site = traffic.chooseClientSite(groups.getHome(group), remoteFraction, random);
            startAction(group, site, random.nextLong(), arrivalNanos);
        };
    }

    @Override
    public void verifyGroups() throws InterruptedException {
        context.sweeper().verifyGroups(groups::formatId, group -> {
            int site = traffic.getLeader(groups.getHome(group));
            GroupSweeper.readAllRows(
                    context.getSites().getBlockingClient(site), groups.formatId(group), rows -> checkRows(group, rows));
            traffic.getFindings().countVerifiedGroup();
        });
    }

    private void startAction(int group, int site, long seed, long arrivalNanos) {
        String groupId = groups.formatId(group);
        int home = groups.getHome(group);
        int leader = traffic.getLeader(home);
        BudgetClass budgetClass = BudgetClass.classifyWrite(ledger.noteWrite(group, arrivalNanos), site != leader);
        Arrival arrival = traffic.beginArrival(Operation.READ_AND_COMMIT, arrivalNanos, site, home, budgetClass);
        Sites sites = context.getSites();
        traffic.trackWrite(
                arrival,
                groupId,
                sites.getClient(site)
                        .<Long>computeInTransaction(
                                groupId,
                                context.options().getTimeout(),
                                sites.getTransactionThreads(),
                                transaction -> addMessage(transaction, group, seed)),
                new Traffic.WriteHandler<>() {
                    @Override
                    public boolean handleCommit(long position, Long messageCount) {
                        ledger.raiseValue(group, SEQUENCE, messageCount);
                        ledger.addToValue(group, CHANGE_COUNT, 1);
                        ledger.addToValue(group, CHANGE_CHECKSUM, hashMessage(messageCount, seed));
                        return true;
                    }

                    @Override
                    public void handleUnknownOutcome() {
                        ledger.addToValue(group, UNKNOWN_CHANGE_COUNT, 1);
                    }
                });
    }

    /** Returns the new message count, which is also the message's id. */
    private long addMessage(Transaction transaction, int group, long seed) {
        int minCount = ledger.getValue(group, SEQUENCE);
        long messageCount =
                Payloads.readLong(Objects.requireNonNull(transaction.getValue(ROOT_KEY), "root row"), 0) + 1;
        traffic.checkNotStale(transaction.getGroupId(), "the message count", messageCount - 1, minCount);
        traffic.getFindings().countCheckedRead();
        transaction.putValue(ROOT_KEY, createCounterRow(messageCount, seed + 1));
        transaction.putValue(COUNTER_KEY, createCounterRow(messageCount, seed + 2));
        transaction.putValue(Key.fromElements(INDEX, messageCount), Payloads.createRandomRow(~seed, INDEX_ROW_BYTES));
        transaction.putValue(
                Key.fromElements(MESSAGES, messageCount), Payloads.createRandomRow(seed, Payloads.MESSAGE_BYTES));
        return messageCount;
    }

    /** Returns the message count. */
    private long checkRows(int group, Iterable<Row> rows) {
        String groupId = groups.formatId(group);
        int baseCount = ledger.getValue(group, BASE_SEQUENCE);
        long[] countsByTable = {-1, 0, 0, 0};
        int checksum = 0;
        for (Row row : rows) {
            int table = (int) Key.fromBytes(row.getKey()).getLong(0);
            long firstValue = Payloads.readLong(row.getValue(), 0);
            if (table == ROOT || table == COUNTER) {
                countsByTable[table] = firstValue;
                continue;
            }
            long messageId = ++countsByTable[table];
            checksum += table == MESSAGES && messageId > baseCount ? hashMessage(messageId, firstValue) : 0;
            if (!row.getValue()
                    .equals(Payloads.createRandomRow(
                            firstValue, table == INDEX ? INDEX_ROW_BYTES : Payloads.MESSAGE_BYTES))) {
                traffic.getFindings().reportViolation(groupId, "a row of message %d is damaged", messageId);
            }
        }
        if (Arrays.stream(countsByTable).distinct().count() > 1) {
            traffic.getFindings()
                    .reportViolation(
                            groupId,
                            "the root, counter, index and message counts differ: %s",
                            Arrays.toString(countsByTable));
        }
        long newCount = countsByTable[MESSAGES] - baseCount;
        int acknowledgedCount = ledger.getValue(group, CHANGE_COUNT);
        traffic.checkCount(
                groupId, "messages", newCount, acknowledgedCount, ledger.getValue(group, UNKNOWN_CHANGE_COUNT));
        if (newCount == acknowledgedCount && checksum != ledger.getValue(group, CHANGE_CHECKSUM)) {
            traffic.getFindings().reportViolation(groupId, "the stored messages are not those that were acknowledged");
        }
        return countsByTable[MESSAGES];
    }

    private static int hashMessage(long messageId, long seed) {
        return Long.hashCode((2 * messageId + 1) * seed);
    }

    private static ByteString createCounterRow(long count, long seed) {
        byte[] row = Payloads.createRandomRow(seed, COUNTER_ROW_BYTES).toByteArray();
        return ByteString.copyFrom(ByteBuffer.wrap(row).putLong(0, count));
    }
}

package io.kopra.testkit.history.record;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.QueueMessage;
import io.kopra.client.CommitOutcome;
import io.kopra.client.TransactionResult;
import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.Outcome;
import io.kopra.testkit.history.Event.PlacementChange;
import io.kopra.testkit.history.Event.Write;
import io.kopra.testkit.history.Event.WriteForm;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs and records writes. Each method blocks. Thread-safe. */
final class WriteCalls {
    private static final int MAX_PADDING_BYTES = 100_000;
    private static final int MAX_RESEND_COUNT = 2;
    private static final int MAX_RESEND_DELAY_MILLIS = 3_000;

    private final Clients clients;
    private final List<String> clusterSites;
    private final AtomicLong lastSequence = new AtomicLong();

    WriteCalls(Clients clients, List<String> clusterSites) {
        this.clients = clients;
        this.clusterSites = List.copyOf(clusterSites);
    }

    /**
     * Appends a new token, and returns the first call.
     *
     * @param base an earlier state of the group, which may be stale
     * @param onCommitted receives the position directly after the first call, if that call committed
     */
    Write appendToken(
            int group, String site, WriteForm form, GroupState base, RandomGenerator random, LongConsumer onCommitted) {
        Token token = drawToken(random);
        String text = token.formatToken();
        List<QueueMessage> messages = createMessages(token);
        if (form == WriteForm.OPTIMISTIC) {
            OptimisticWrite first = runTransaction(group, site, text, messages, Clients.drawTimeout(random));
            reportCommit(first.write(), onCommitted);
            repeatCall(first.write(), random, otherSite -> resolveCommit(first, otherSite, random));
            return first.write();
        }
        CommitRequest.Builder commit = CommitRequest.newBuilder();
        if (form == WriteForm.BASE_POSITION) {
            commit.setBasePosition(base.position())
                    .setHistoryId(base.historyId())
                    .setWrites(GroupRows.createPuts(base, text).addAllMessages(messages));
        } else {
            ConditionalWriteBuilder write = GroupRows.createAppend(text, drawPadding(random));
            messages.forEach(write::enqueueMessage);
            if (form == WriteForm.COMPARE_AND_APPEND) {
                GroupRows.requireLength(write, base.length());
            }
            commit.setConditionalWrite(write.build());
        }
        if (random.nextInt(20) == 0) {
            commit.setTransactionId(TransactionId.fromName(text).bytes());
        }
        Attempt attempt = new Attempt(group, form, text, base.length() + 1);
        Write write = executeCommit(attempt, site, commit, false, Clients.drawTimeout(random));
        reportCommit(write, onCommitted);
        repeatCall(
                write,
                random,
                otherSite -> executeCommit(attempt, otherSite, commit, true, Clients.drawTimeout(random)));
        return write;
    }

    /** Appends a new token with no padding and no messages, in one call. */
    void appendPlainToken(int group, String site, Duration timeout) {
        String text = createToken(List.of()).formatToken();
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setConditionalWrite(
                        GroupRows.createAppend(text, ByteString.EMPTY).build());
        var _ = executeCommit(new Attempt(group, WriteForm.APPEND, text, 0), site, commit, false, timeout);
    }

    /** Moves the group's home, and with it the leader and the rows. */
    void changePlacement(int group, String site, RandomGenerator random) {
        List<String> sites = new ArrayList<>(clusterSites);
        Collections.shuffle(sites, random);
        List<String> fullSites = sites.subList(0, random.nextInt(sites.size() / 2 + 1, sites.size() + 1));
        long startNanos = clients.getHistory().getNowNanos();
        CommitOutcome outcome = clients.getClient(site)
                .setPlacement(clients.getGroupId(group), sites.getFirst(), fullSites, Clients.drawTimeout(random));
        clients.recordCall(
                new PlacementChange(
                        clients.endCall(group, site, startNanos), sites.getFirst(), convertOutcome(outcome)),
                "placement changes");
    }

    private record Attempt(int group, WriteForm form, String token, long expectedIndex) {}

    /** Follows half of the unknown commits, and some acknowledged ones, with {@code callAtSite} through any site. */
    private void repeatCall(Write firstWrite, RandomGenerator random, Function<String, Write> callAtSite) {
        Write write = firstWrite;
        for (int count = 0;
                count < MAX_RESEND_COUNT
                        && write.result().outcome() != Outcome.REFUSED
                        && random.nextInt(write.isCommitted() ? 15 : 2) == 0;
                count++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(MAX_RESEND_DELAY_MILLIS)));
            write = callAtSite.apply(clients.drawSite(random));
        }
    }

    private static void reportCommit(Write write, LongConsumer onCommitted) {
        if (write.isCommitted()) {
            onCommitted.accept(write.result().position());
        }
    }

    /** Leaves the transaction id in {@code commit}. */
    private Write executeCommit(
            Attempt attempt, String site, CommitRequest.Builder commit, boolean isResend, Duration timeout) {
        long startNanos = clients.getHistory().getNowNanos();
        CommitOutcome outcome =
                clients.getClient(site).executeCommit(clients.getGroupId(attempt.group()), commit.build(), timeout);
        Call call = clients.endCall(attempt.group(), site, startNanos);
        commit.setTransactionId(outcome.transactionId().bytes());
        long index = attempt.expectedIndex();
        if (attempt.form() == WriteForm.APPEND) {
            index = outcome instanceof CommitOutcome.Committed committed
                    ? committed.parseConditionalWriteResult().getNumbers(0)
                    : 0;
        }
        Long basePosition = commit.hasBasePosition() ? commit.getBasePosition() : null;
        return recordWrite(new Write(
                call, attempt.form(), attempt.token(), isResend, convertOutcome(outcome), index, basePosition));
    }

    private record TransactionRun(long index, long basePosition) {}

    private record OptimisticWrite(Write write, TransactionId transactionId) {}

    private OptimisticWrite runTransaction(
            int group, String site, String token, List<QueueMessage> messages, Duration timeout) {
        long startNanos = clients.getHistory().getNowNanos();
        TransactionResult<TransactionRun> result = clients.getClient(site)
                .computeInTransaction(clients.getGroupId(group), timeout, transaction -> {
                    messages.forEach(transaction::enqueueMessage);
                    return new TransactionRun(GroupRows.appendToken(transaction, token), transaction.getPosition());
                });
        TransactionRun run = result.value();
        Write write = recordWrite(new Write(
                clients.endCall(group, site, startNanos),
                WriteForm.OPTIMISTIC,
                token,
                false,
                convertOutcome(result.outcome()),
                run == null ? 0 : run.index(),
                run == null ? null : run.basePosition()));
        return new OptimisticWrite(write, result.outcome().transactionId());
    }

    private Write resolveCommit(OptimisticWrite first, String site, RandomGenerator random) {
        Write write = first.write();
        int group = write.call().group();
        long startNanos = clients.getHistory().getNowNanos();
        CommitOutcome outcome = clients.getClient(site)
                .resolveCommit(clients.getGroupId(group), first.transactionId(), Clients.drawTimeout(random));
        return recordWrite(new Write(
                clients.endCall(group, site, startNanos),
                write.form(),
                write.token(),
                true,
                convertOutcome(outcome),
                write.index(),
                write.basePosition()));
    }

    private Write recordWrite(Write write) {
        clients.recordCall(write, write.result().outcome().name().toLowerCase(Locale.ROOT));
        return write;
    }

    private Token drawToken(RandomGenerator random) {
        int receiverCount = random.nextInt(5) == 0 ? random.nextInt(1, 4) : 0;
        List<Integer> receivers = Stream.generate(() -> Groups.drawWrittenGroup(random))
                .limit(receiverCount)
                .distinct()
                .toList();
        return createToken(receivers);
    }

    private Token createToken(List<Integer> receivers) {
        return new Token(clients.getHistory().getStart().recorderId(), lastSequence.incrementAndGet(), receivers);
    }

    private List<QueueMessage> createMessages(Token token) {
        if (token.receivers().isEmpty()) {
            return List.of();
        }
        return List.of(QueueMessage.newBuilder()
                .addAllReceiverGroupIds(
                        token.receivers().stream().map(clients::getGroupId).toList())
                .setConditionalWrite(GroupRows.createAppend(token.formatDelivery(), ByteString.EMPTY)
                        .build())
                .build());
    }

    /** Large values make the WAL rotate, and entries leave memory, within one run. */
    private static ByteString drawPadding(RandomGenerator random) {
        byte[] padding = new byte[random.nextInt(10) == 0 ? random.nextInt(MAX_PADDING_BYTES) : 0];
        random.nextBytes(padding);
        return ByteString.copyFrom(padding);
    }

    private static Event.Result convertOutcome(CommitOutcome outcome) {
        return switch (outcome) {
            case CommitOutcome.Committed committed ->
                new Event.Result(Outcome.COMMITTED, committed.position(), committed.historyId(), null);
            case CommitOutcome.Refused refused ->
                new Event.Result(
                        Outcome.REFUSED, 0, 0, refused.error().getCode().name());
            case CommitOutcome.Unknown unknown ->
                new Event.Result(
                        Outcome.UNKNOWN, 0, 0, unknown.error().getCode().name());
        };
    }
}

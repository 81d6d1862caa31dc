package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Writes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class ContentionTest extends FakeClusterFixture {
    @Test
    void holdsCommitsWhileTheirGroupIsOverloaded() {
        AtomicBoolean isOverloaded = new AtomicBoolean(true);
        setHandlers(request -> isOverloaded.get() && request.getGroupId().equals(GROUP) && request.hasCommit()
                ? createError(ErrorCode.OVERLOADED)
                : group.executeRequest(request));
        waitUntilRoutedTo(home);
        int commitCount = 500;
        List<CompletableFuture<CommitOutcome>> outcomes = Stream.generate(
                        () -> client.getAsyncClient().commitWrites(GROUP, Writes.getDefaultInstance(), TIMEOUT))
                .limit(commitCount)
                .toList();

        CommitOutcome expired = commitEmptyWrite(Duration.ofMillis(300));
        assertThat(((CommitOutcome.Refused) expired).error().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(home.requests).hasSizeLessThan(commitCount + 20);
        client.commitWrites("other", Writes.getDefaultInstance(), TIMEOUT).requireCommitted();

        isOverloaded.set(false);
        outcomes.forEach(outcome -> outcome.join().requireCommitted());
        assertThat(group.getPosition()).isEqualTo(commitCount + 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOAD_SCOPE_NODE", "OVERLOAD_SCOPE_REMOTE_NODE"})
    void refusesCommitsBeforeTheirTimeoutWhileANodeStaysOverloaded(OverloadScope scope) {
        Response.Builder refusal = createError(ErrorCode.OVERLOADED).toBuilder();
        refusal.getErrorBuilder().setOverloadScope(scope);
        Response refusalResponse = refusal.build();
        setHandlers(request -> request.hasCommit() ? refusalResponse : group.executeRequest(request));
        waitUntilRoutedTo(home);
        Duration timeout = Duration.ofSeconds(8);
        Deadline deadline = Deadline.startTimeout(timeout);
        List<CompletableFuture<CommitOutcome>> outcomes = new ArrayList<>();
        waitUntil(() -> {
            for (int index = 0; index < 10; index++) {
                outcomes.add(client.getAsyncClient()
                        .commitWrites("group-" + outcomes.size(), Writes.getDefaultInstance(), timeout));
            }
            client.getValue(GROUP, KEY, ReadMode.CURRENT, TIMEOUT);
            return outcomes.get(0).isDone();
        });

        assertThat(deadline.isExpired(System.nanoTime())).isFalse();
        assertThat(((CommitOutcome.Refused) outcomes.get(0).join()).error().getCode())
                .isEqualTo(ErrorCode.OVERLOADED);
        client.close();
        outcomes.forEach(outcome -> assertThat(outcome.join()).isNotInstanceOf(CommitOutcome.Committed.class));
    }

    @Test
    void refusesHeldCommitsWhenTheClientCloses() {
        setHandlers(request -> createError(ErrorCode.OVERLOADED));
        CompletableFuture<CommitOutcome> outcome =
                client.getAsyncClient().commitWrites(GROUP, Writes.getDefaultInstance(), Duration.ofHours(1));
        waitUntil(() -> home.requests.size() >= 3);
        client.close();
        assertThat(outcome.join()).isNotInstanceOf(CommitOutcome.Committed.class);
    }

    @Test
    void rerunsOnlyAFewStaleTransactionsAtOnce() {
        setHandlers(
                request -> request.hasCommit() ? createError(ErrorCode.STALE_POSITION) : group.executeRequest(request));
        waitUntilRoutedTo(home);
        int transactionCount = 40;
        ExecutorService executor = Executors.newCachedThreadPool();
        List<CompletableFuture<TransactionResult<Long>>> results = Stream.generate(() -> client.getAsyncClient()
                        .<Long>computeInTransaction(
                                GROUP, Duration.ofSeconds(1), executor, transaction -> transaction.addLong(KEY, 1)))
                .limit(transactionCount)
                .toList();
        results.forEach(result -> assertThat(result.join().outcome()).isInstanceOf(CommitOutcome.Refused.class));
        executor.shutdown();
        // Independent backoff would send at least eight commits of each.
        assertThat(home.requests.stream().filter(Request::hasCommit)).hasSizeLessThan(4 * transactionCount);
        assertThat(client.getAsyncClient().getDispatcher().getRerunPermits().isContended(GROUP))
                .isFalse();
    }

    @Test
    void servesElementsPastHalfOfTheirTimeoutLast() {
        DeadlineQueue<Deadline> queue = new DeadlineQueue<>(deadline -> deadline);
        List<Deadline> deadlines = List.of(new Deadline(0, 100), new Deadline(20, 100), new Deadline(30, 100));
        deadlines.forEach(queue::addElement);
        assertThat(Stream.generate(() -> queue.pollElement(60)).limit(4))
                .containsExactly(deadlines.get(1), deadlines.get(2), deadlines.get(0), null);
    }
}

package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.client.CommitOutcome.Refused;
import io.kopra.client.CommitOutcome.Unknown;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TransactionTest extends FakeClusterFixture {
    private final AtomicInteger runCount = new AtomicInteger();

    @Test
    void appliesEachTransactionOnceWhenRepliesAreLost() {
        AtomicInteger commitCount = new AtomicInteger();
        setHandlers(request -> {
            Response response = group.executeRequest(request);
            int index = request.hasCommit() ? commitCount.incrementAndGet() : 0;
            return index % 20 == 1
                    ? FakeNode.BREAK_STREAM
                    : index % 5 == 2 ? createError(ErrorCode.OUTCOME_UNKNOWN) : response;
        });
        for (long expectedCount = 1; expectedCount <= 100; expectedCount++) {
            TransactionResult<Long> result =
                    client.computeInTransaction(GROUP, TIMEOUT, transaction -> transaction.addLong(KEY, 1));
            assertThat(result.value())
                    .isEqualTo(expectedCount)
                    .isEqualTo(result.outcome().requireCommitted().position());
        }
        assertThat(commitCount).hasValueGreaterThan(125);
    }

    @Test
    void neverRerunsAnUnresolvedCommit() {
        setHandlers(request -> request.hasRead()
                ? group.executeRequest(request)
                : createError(request.getCommit().getIsResend() ? ErrorCode.NO_MAJORITY : ErrorCode.OUTCOME_UNKNOWN));
        waitUntilRoutedTo(home);
        CommitOutcome outcome = client.runTransaction(
                GROUP, Duration.ofMillis(500), transaction -> transaction.addLong(KEY, runCount.incrementAndGet()));
        assertThat(outcome).isInstanceOf(Unknown.class);
        assertThat(runCount).hasValue(1);
    }

    @Test
    void rerunsWithTheTurnOfAStaleCommit() {
        client.runTransaction(GROUP, TIMEOUT, transaction -> {
                    transaction.addLong(KEY, 1);
                    if (runCount.incrementAndGet() == 1) {
                        group.advancePosition();
                    }
                })
                .requireCommitted();
        assertThat(getCommits()).extracting(CommitRequest::getTurnId).containsExactly(0L, 101L);
        assertThat(getCommits()).extracting(CommitRequest::getTransactionId).doesNotHaveDuplicates();
    }

    @Test
    void rerunsOnAnInterruptedThread() {
        CommitOutcome outcome = client.runTransaction(GROUP, TIMEOUT, transaction -> {
            transaction.addLong(KEY, 1);
            if (runCount.incrementAndGet() == 1) {
                group.advancePosition();
                Thread.currentThread().interrupt();
            }
        });

        assertThat(Thread.interrupted()).isTrue();
        assertThat(outcome).isInstanceOf(CommitOutcome.Committed.class);
    }

    @Test
    void requestsATurnAfterStaleReadsEvenIfTheFunctionCatchesThem() {
        client.runTransaction(GROUP, TIMEOUT, transaction -> {
                    transaction.addLong(KEY, 1);
                    if (runCount.incrementAndGet() <= 2) {
                        group.advancePosition();
                        assertThatThrownBy(() -> transaction.getValue(Key.fromText("other")))
                                .isInstanceOf(KopraException.class);
                    }
                })
                .requireCommitted();
        assertThat(getCommits())
                .extracting(commit -> commit.getWrites().getMutationsCount())
                .containsExactly(0, 1);
        assertThat(getCommits().get(1).getTurnId()).isEqualTo(102);
    }

    @Test
    void omitsTheBaseOfABlindWriteAndTheCommitOfARead() {
        client.runTransaction(GROUP, TIMEOUT, transaction -> transaction.putLong(KEY, 5));
        TransactionResult<List<ByteString>> result = client.computeInTransaction(
                GROUP, TIMEOUT, transaction -> transaction.getValues(Collections.nCopies(2_500, KEY)));
        assertThat(result.value()).hasSize(2_500).doesNotContainNull();
        assertThat(result.outcome().requireCommitted().position()).isEqualTo(1);
        assertThat(getCommits()).extracting(CommitRequest::hasBasePosition).containsExactly(false);
    }

    @Test
    void commitsNothingAfterALimitOrAnException() {
        ByteString oversizedValue = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES + 1]);
        Refused refused = (Refused)
                client.runTransaction(GROUP, TIMEOUT, transaction -> transaction.putValue(KEY, oversizedValue));
        assertThat(refused.error().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThatThrownBy(() -> client.runTransaction(GROUP, TIMEOUT, transaction -> {
                    transaction.putLong(KEY, 1);
                    throw new ArithmeticException();
                }))
                .isInstanceOf(ArithmeticException.class);
        assertThat(home.requests).isEmpty();
    }

    @Test
    void refusesAFunctionThatOutlastsItsTimeout() {
        Duration timeout = Duration.ofMillis(20);
        CommitOutcome outcome = client.runTransaction(GROUP, timeout, transaction -> {
            transaction.putLong(KEY, 1);
            Deadline deadline = Deadline.startTimeout(timeout);
            waitUntil(() -> deadline.isExpired(System.nanoTime()));
        });
        assertThat(outcome).isInstanceOf(Refused.class);
        assertThat(home.requests).isEmpty();
    }

    @Test
    void readOnlyTransactionUsesAndReleasesItsPin() {
        long sum = client.runReadOnlyTransaction(
                GROUP, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.getLong(KEY) + transaction.getLong(KEY));
        assertThat(sum).isZero();
        assertThat(home.requests)
                .extracting(request ->
                        request.getRead().getPinId() + " " + request.getRead().getReleasesPin())
                .containsExactly("0 false", "42 false", "42 true");
    }

    @Test
    void returnsAPinToTheMainConnectionAfterALargeRequest() {
        List<Key> keys = Collections.nCopies(1_000, Key.fromElements("k".repeat(300)));

        client.runReadOnlyTransaction(GROUP, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.getValues(keys));

        assertThat(home.requests)
                .extracting(request ->
                        request.getRead().getPinId() + " " + request.getRead().getQueriesCount() + " "
                                + request.getRead().getReleasesPin())
                .containsExactly("0 1000 false", "42 0 false", "42 0 true");
    }

    @Test
    void refusesToParseAnErasedResultButParsesAnEmptyOne() {
        setHandlers(request -> Response.newBuilder().setPosition(1).build());
        assertThat(commitEmptyWrite(TIMEOUT)
                        .requireCommitted()
                        .parseConditionalWriteResult()
                        .getIsConditionTrue())
                .isFalse();

        setHandlers(request ->
                Response.newBuilder().setPosition(1).setIsResultErased(true).build());
        assertThatThrownBy(commitEmptyWrite(TIMEOUT).requireCommitted()::parseConditionalWriteResult)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("erased its result");
    }

    @Test
    void releasesThePinOfALateResponse() {
        waitUntilRoutedTo(home);
        home.responseDelayMillis = 1_500;
        while (home.requests.stream().noneMatch(request -> request.getRead().getCreatesPin())) {
            var unused = catchThrowable(() -> client.runReadOnlyTransaction(
                    GROUP, ReadMode.CURRENT, Duration.ofMillis(100), transaction -> transaction.getLong(KEY)));
        }

        waitUntil(() ->
                home.requests.stream().anyMatch(request -> request.getRead().getReleasesPin()));
    }

    @Test
    void releasesThePinOfAFailedFirstRead() {
        waitUntilRoutedTo(home);
        setHandlers(request -> request.getRead().getReleasesPin()
                ? Response.getDefaultInstance()
                : request.getRead().getCreatesPin()
                        ? createError(ErrorCode.OVERLOADED).toBuilder()
                                .setPinId(42)
                                .build()
                        : createError(ErrorCode.LIMIT_EXCEEDED));

        assertThat(catchThrowable(() -> client.runReadOnlyTransaction(
                        GROUP, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.getLong(KEY))))
                .hasMessageContaining("LIMIT_EXCEEDED");

        waitUntil(() ->
                home.requests.stream().anyMatch(request -> request.getRead().getReleasesPin()));
    }

    @Test
    void releasesThePinOfAFailedReadOutsideATransaction() {
        setHandlers(request -> request.getRead().getCreatesPin()
                ? createError(ErrorCode.OVERLOADED).toBuilder().setPinId(42).build()
                : createError(ErrorCode.LIMIT_EXCEEDED));

        assertThat(client.getAsyncClient()
                        .executeRead(
                                GROUP,
                                ReadRequest.newBuilder().setCreatesPin(true).build(),
                                TIMEOUT))
                .failsWithin(TIMEOUT);

        waitUntil(() -> nodes.stream()
                .flatMap(node -> node.requests.stream())
                .anyMatch(request -> request.getRead().getReleasesPin()));
    }

    @Test
    void repeatsARefusedReleaseAfterItsTransactionHasReturned() {
        setHandlers(request -> request.getRead().getReleasesPin()
                ? createError(ErrorCode.UNAVAILABLE)
                : group.executeRequest(request));
        client.runReadOnlyTransaction(GROUP, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.getLong(KEY));
        AtomicInteger releaseCount = new AtomicInteger();

        setHandlers(request -> {
            releaseCount.addAndGet(request.getRead().getReleasesPin() ? 1 : 0);
            return Response.getDefaultInstance();
        });

        waitUntil(() -> releaseCount.get() > 0);
    }

    private List<CommitRequest> getCommits() {
        return home.requests.stream()
                .filter(Request::hasCommit)
                .map(Request::getCommit)
                .toList();
    }
}

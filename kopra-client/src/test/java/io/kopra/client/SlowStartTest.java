package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Writes;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest extends FakeClusterFixture {
    @Test
    void doublesLimitEachSecondFromFirstResultAndThenEnds() {
        SlowStart slowStart = new SlowStart();
        IntStream.range(0, 10).forEach(index -> slowStart.recordSentRequest());
        assertThat(slowStart.isAtLimit(0)).isFalse();

        slowStart.recordFailure();
        slowStart.recordEndedRequest(false, 0);
        slowStart.recordEndedRequest(true, TimeUnit.SECONDS.toNanos(60));
        assertThat(slowStart.isAtLimit(TimeUnit.SECONDS.toNanos(61))).isTrue();
        assertThat(slowStart.isAtLimit(TimeUnit.SECONDS.toNanos(62))).isFalse();

        IntStream.range(0, 100_000).forEach(index -> slowStart.recordSentRequest());
        assertThat(slowStart.isAtLimit(TimeUnit.SECONDS.toNanos(72))).isFalse();
    }

    @Test
    void sendsRequestsAboveTheLimitOfAReturnedNodeToAnotherSite() {
        waitUntilRoutedTo(home);
        home.isSilent = true;
        commitEmptyWrite(TIMEOUT).requireCommitted();
        home.handler = request -> createError(ErrorCode.UNAVAILABLE);
        home.requests.clear();
        home.isSilent = false;
        waitUntil(() -> {
            commitEmptyWrite(TIMEOUT).requireCommitted();
            return !home.requests.isEmpty();
        });
        home.handler = request -> null;
        long position = group.getPosition();

        var outcomes = IntStream.range(0, 100)
                .mapToObj(index -> client.getAsyncClient().commitWrites(GROUP, Writes.getDefaultInstance(), TIMEOUT))
                .toList();

        waitUntil(() -> group.getPosition() == position + outcomes.size() - 4);
    }
}

package io.kopra.server.rpc;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseCollectorTest {
    private static final Response SLOW_RESPONSE =
            Response.newBuilder().setRequestId(1).build();

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop(Duration.ofMillis(1), failures::add);
    private final AtomicBoolean isBusy = new AtomicBoolean(true);
    private final AtomicLong nowNanos = new AtomicLong();
    private final BlockingQueue<List<Response>> messages = new LinkedBlockingQueue<>();
    private final ResponseCollector collector = new ResponseCollector(loop, isBusy::get, nowNanos::get, messages::add);

    @BeforeEach
    void delayOneResponse() throws Exception {
        loop.start(() -> Long.MAX_VALUE);
        addResponse(SLOW_RESPONSE, ResponseCollector.MIN_AGE_NANOS);
        waitUntil("several iterations have run", () -> loop.getIterationCount() > 5);
        assertThat(messages).isEmpty();
    }

    @AfterEach
    void stopLoop() throws InterruptedException {
        loop.stop();
        assertThat(failures).isEmpty();
    }

    @Test
    void sendsItWithTheResponseToAYoungRequest() throws Exception {
        Response response = Response.newBuilder().setRequestId(2).build();
        addResponse(response, ResponseCollector.MIN_AGE_NANOS - 1);

        assertThat(takeNext(messages)).containsExactly(SLOW_RESPONSE, response);
    }

    @Test
    void sendsItWithALargeResponse() throws Exception {
        Response response = Response.newBuilder()
                .setResult(ByteString.copyFrom(new byte[DataCall.UNCOUNTED_HANDOVER_BYTES]))
                .build();
        addResponse(response, ResponseCollector.MIN_AGE_NANOS);

        assertThat(takeNext(messages)).containsExactly(SLOW_RESPONSE, response);
    }

    @Test
    void sendsItWhenEnoughResponsesWait() throws Exception {
        for (int count = 1; count < ResponseCollector.MAX_WAITING_RESPONSES; count++) {
            addResponse(SLOW_RESPONSE, ResponseCollector.MIN_AGE_NANOS);
        }

        assertThat(takeNext(messages)).hasSize(ResponseCollector.MAX_WAITING_RESPONSES);
    }

    @Test
    void sendsItAfterTheMaximumDelayWithNoFurtherEvent() throws Exception {
        nowNanos.set(ResponseCollector.MAX_DELAY_NANOS);

        assertThat(takeNext(messages)).containsExactly(SLOW_RESPONSE);
    }

    @Test
    void sendsItWhenTheNodeIsNoLongerBusy() throws Exception {
        isBusy.set(false);

        assertThat(takeNext(messages)).containsExactly(SLOW_RESPONSE);
    }

    private void addResponse(Response response, long ageNanos) {
        loop.submitEvent(Priority.CLIENT, () -> collector.addResponse(response, nowNanos.get() - ageNanos));
    }
}

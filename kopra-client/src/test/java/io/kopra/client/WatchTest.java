package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kopra.api.HistoryIds;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WatchTest extends FakeClusterFixture {
    private final List<String> events = new CopyOnWriteArrayList<>();
    private final WatchListener listener = new WatchListener() {
        @Override
        public void onChange(Change change) {
            events.add("change " + change.getPosition());
        }

        @Override
        public void onDisconnected(RequestError error) {
            events.add(error.getCode().name());
        }

        @Override
        public void onReconnected() {
            events.add("reconnected");
        }
    };

    @Test
    void reportsACutOffAndResumesAtAnotherSite() {
        setHandlers(request -> createError(ErrorCode.NO_MAJORITY));
        home.handler = request -> request.getWatch().getAfterPosition() == 0
                ? createNextChange(request)
                : createError(ErrorCode.NO_MAJORITY);
        Watch watch = client.watchGroup(GROUP, 0, HistoryIds.NONE, listener);
        waitUntil(() -> events.size() == 2);

        nodes.get(2).handler = request -> request.getWatch().getAfterPosition() < 3 ? createNextChange(request) : null;
        waitUntil(() -> watch.getPosition() == 3);
        assertThat(events).containsExactly("change 1", "NO_MAJORITY", "reconnected", "change 2", "change 3");

        client.close();
        watch.getCompletion().join();
    }

    @Test
    void movesPastTheWatchLimitToASiteWithRoom() {
        setHandlers(request -> createWatchLimitError());
        nodes.get(2).handler = request -> request.getWatch().getAfterPosition() == 0 ? createNextChange(request) : null;

        Watch watch = client.watchGroup(GROUP, 0, HistoryIds.NONE, listener);

        waitUntil(() -> watch.getPosition() == 1);
        assertThat(events).containsExactly("change 1");
    }

    @Test
    void pollsSlowlyWhileEverySiteIsAtItsWatchLimit() {
        setHandlers(request -> createWatchLimitError());

        assertThatThrownBy(() -> client.pollChanges(GROUP, 0, HistoryIds.NONE, Duration.ofSeconds(2)))
                .hasMessageContaining("OVERLOADED");

        assertThat(nodes).allMatch(node -> node.requests.size() <= 3);
    }

    private static Response createWatchLimitError() {
        Response.Builder response = createError(ErrorCode.OVERLOADED).toBuilder();
        response.getErrorBuilder().setOverloadScope(OverloadScope.OVERLOAD_SCOPE_WATCH_LIMIT);
        return response.build();
    }

    @Test
    void endsOnlyWhenNoSiteRetainsThePosition() {
        setHandlers(request -> createError(ErrorCode.POSITION_TOO_OLD));
        nodes.get(2).handler = request -> request.getWatch().getAfterPosition() == 5
                ? createNextChange(request)
                : createError(ErrorCode.POSITION_TOO_OLD);
        assertThatThrownBy(client.watchGroup(GROUP, 5, /* historyId= */ -1, listener)
                        .getCompletion()::join)
                .hasMessageContaining("POSITION_TOO_OLD");
        assertThat(events).containsExactly("change 6");
    }

    @Test
    void asksAReturningSiteAgainBeforeItReportsTooOld() {
        AtomicBoolean hasReturned = new AtomicBoolean();
        setHandlers(request -> createError(ErrorCode.POSITION_TOO_OLD));
        home.handler =
                request -> hasReturned.getAndSet(true) ? createNextChange(request) : createError(ErrorCode.NO_MAJORITY);

        assertThat(client.pollChanges(GROUP, 5, /* historyId= */ -1, TIMEOUT).getPosition())
                .isEqualTo(6);
    }

    @Test
    void doesNotReportTooOldWhileAnotherSiteIsOverloaded() {
        setHandlers(request -> createError(ErrorCode.OVERLOADED));
        home.handler = request -> createError(ErrorCode.POSITION_TOO_OLD);

        assertThatThrownBy(() -> client.pollChanges(GROUP, 5, /* historyId= */ -1, Duration.ofSeconds(4)))
                .hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void pollThatIsTooShortToAskEverySiteStillReportsTooOld() {
        setHandlers(request -> createError(ErrorCode.OVERLOADED));
        home.handler = request -> createError(ErrorCode.POSITION_TOO_OLD);

        // The first polls may end before the connection is open.
        waitUntil(() -> catchThrowable(() -> client.pollChanges(GROUP, 5, /* historyId= */ -1, Duration.ofMillis(300)))
                .getMessage()
                .contains("POSITION_TOO_OLD"));
    }

    @Test
    void failsInsteadOfDeadlockingOnABlockingCallInTheListener() {
        setHandlers(WatchTest::createNextChange);
        Watch watch = client.watchGroup(GROUP, 0, HistoryIds.NONE, new WatchListener() {
            @Override
            public void onChange(Change change) {
                commitEmptyWrite(TIMEOUT);
            }
        });
        assertThatThrownBy(watch.getCompletion()::join).hasMessageContaining("would deadlock");
    }

    @Test
    void asksASiteThatFailedOnlyBeforeTheWatch() {
        nodes.forEach(node -> node.isSilent = true);
        home.isSilent = false;
        home.handler = request -> createError(ErrorCode.POSITION_TOO_OLD);
        assertThatThrownBy(() -> client.pollChanges(GROUP, 5, /* historyId= */ -1, TIMEOUT))
                .hasMessageContaining("POSITION_TOO_OLD");

        nodes.get(2).handler = WatchTest::createNextChange;
        nodes.get(2).isSilent = false;

        assertThat(client.pollChanges(GROUP, 5, /* historyId= */ -1, TIMEOUT).getPosition())
                .isEqualTo(6);
    }

    @Test
    void recoversWithAResponseThatOutlastsItsPoll() {
        setHandlers(request -> createError(ErrorCode.NO_MAJORITY));
        Watch watch = client.watchGroup(GROUP, 0, HistoryIds.NONE, listener);
        waitUntil(() -> !events.isEmpty());

        nodes.forEach(node -> node.responseDelayMillis = 3_000);
        setHandlers(WatchTest::createNextChange);

        waitUntil(() -> watch.getPosition() > 0);
        assertThat(events).startsWith("NO_MAJORITY", "reconnected", "change 1");
    }

    @Test
    void pollAcceptsALateResponseWithinItsTransferTime() {
        waitUntilRoutedTo(home);
        nodes.forEach(node -> node.responseDelayMillis = 3_000);
        setHandlers(WatchTest::createNextChange);

        assertThat(client.getAsyncClient()
                        .pollChanges(
                                GROUP, WatchRequest.getDefaultInstance(), Duration.ofSeconds(2), Duration.ofHours(1))
                        .join()
                        .getPosition())
                .isEqualTo(1);
    }

    private static Response createNextChange(Request request) {
        long position = request.getWatch().getAfterPosition() + 1;
        return Response.newBuilder()
                .setPosition(position)
                .setHistoryId(-position)
                .addChanges(Change.newBuilder().setPosition(position).setHistoryId(-position))
                .build();
    }
}

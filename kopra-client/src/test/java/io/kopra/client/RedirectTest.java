package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Succession;
import io.kopra.api.proto.Writes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RedirectTest extends FakeClusterFixture {
    private static final Redirect REDIRECT_TO_C = Redirect.newBuilder()
            .addSuccessions(
                    Succession.newBuilder().setHomeSite("b").setServingSite("a").setEndShard(1))
            .addSuccessions(
                    Succession.newBuilder().setHomeSite("a").setServingSite("c").setEndShard(1))
            .build();

    @BeforeEach
    void redirectToLastSite() {
        publishShardMap(1, nodes, 0);
        home.redirect = REDIRECT_TO_C;
        waitUntilRoutedTo(nodes.get(2));
        nodes.forEach(node -> node.requests.clear());
    }

    @Test
    void usesTheNamedSiteUntilTheRedirectEnds() {
        for (int count = 0; count < 20; count++) {
            commitEmptyWrite(TIMEOUT).requireCommitted();
        }
        assertThat(nodes).extracting(node -> node.requests.size()).containsExactly(0, 0, 20);
        assertThat(nodes.get(2).requests)
                .extracting(request -> request.getCommit().getRedirectingSite())
                .containsOnly("a");

        home.redirect = Redirect.getDefaultInstance();
        waitUntilRoutedTo(home);
    }

    @Test
    void commitThatFailsOverNamesTheClientsSite() {
        home.redirect = Redirect.getDefaultInstance();
        waitUntilRoutedTo(home);
        nodes.forEach(node -> node.requests.clear());
        home.handler = request -> createError(ErrorCode.UNAVAILABLE);

        commitEmptyWrite(TIMEOUT).requireCommitted();

        assertThat(nodes.stream().skip(1).flatMap(node -> node.requests.stream()))
                .extracting(request -> request.getCommit().getRedirectingSite())
                .containsExactly("a");
    }

    @Test
    void learnsTheSuccessorOfAFailedNodeFromAnotherSite() {
        nodes.get(1).redirect = REDIRECT_TO_C.toBuilder()
                .setSuccessions(1, REDIRECT_TO_C.getSuccessions(1).toBuilder().setServingSite("b"))
                .build();
        home.close();
        waitUntilRoutedTo(nodes.get(1));

        nodes.get(1).redirect = REDIRECT_TO_C;
        waitUntilRoutedTo(nodes.get(2));
    }

    @Test
    void sendsAStartingNodeOneRequestAtATime() {
        setHandlers(request -> createError(ErrorCode.UNAVAILABLE));
        nodes.forEach(node ->
                node.redirect = Redirect.newBuilder().setIsStarting(true).build());
        waitUntil(() -> {
            var unused = commitEmptyWrite(Duration.ofMillis(200));
            return nodes.stream().allMatch(node -> node.requests.size() > 1);
        });
        setHandlers(request -> null);
        nodes.forEach(node -> node.requests.clear());

        IntStream.range(0, 100)
                .mapToObj(index -> client.getAsyncClient()
                        .commitWrites(GROUP, Writes.getDefaultInstance(), Duration.ofMillis(200)))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(nodes).allMatch(node -> node.requests.size() < 10);
    }

    @Test
    void repeatsFewRequestsWhileNoNodeHasAMajorityAndAllOnceOneHas() {
        setHandlers(request -> createError(ErrorCode.NO_MAJORITY));
        List<CompletableFuture<CommitOutcome>> commits = IntStream.range(0, 1_000)
                .mapToObj(index -> client.getAsyncClient().commitWrites(GROUP, Writes.getDefaultInstance(), TIMEOUT))
                .toList();
        var unused = commitEmptyWrite(Duration.ofSeconds(1));
        nodes.forEach(node -> node.requests.clear());
        CommitOutcome refused = commitEmptyWrite(Duration.ofSeconds(1));

        assertThat(refused).isInstanceOf(CommitOutcome.Refused.class);
        // In that second, each commit has had at least one round of three nodes.

        assertThat(nodes.stream().mapToInt(node -> node.requests.size()).sum()).isLessThan(3 * commits.size());
        setHandlers(request -> Response.getDefaultInstance());
        commits.forEach(commit -> commit.join().requireCommitted());
    }

    @Test
    void usesTheRedirectingNodeIfTheNamedSiteFails() {
        nodes.get(2).close();

        commitEmptyWrite(TIMEOUT).requireCommitted();

        assertThat(home.requests).hasSize(1);
    }
}

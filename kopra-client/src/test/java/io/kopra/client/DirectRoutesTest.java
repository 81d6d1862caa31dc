package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Writes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectRoutesTest extends FakeClusterFixture {
    private int forwardedCommitCount;

    @BeforeEach
    void learnServingSite() {
        publishShardMap(1, nodes, 0);
        forwardToSite(home, "c");
        commitUntilRoutedTo(nodes.get(2));
        forwardedCommitCount = home.requests.size();
        nodes.forEach(node -> node.requests.clear());
    }

    @Test
    void sendsFrequentCommitsToTheServingSiteAndReadsToItsOwn() {
        commitEmptyWrite(TIMEOUT).requireCommitted();
        client.getValue(GROUP, KEY, ReadMode.CURRENT, TIMEOUT);

        assertThat(forwardedCommitCount).isGreaterThan(DirectRoutes.MIN_COMMITS_PER_CONNECTION);
        assertThat(home.requests).singleElement().matches(request -> request.hasRead());
        assertThat(nodes.get(2).requests)
                .extracting(request -> request.getCommit().getRedirectingSite())
                .containsExactly("a");
    }

    @Test
    void resendsThroughItsOwnSiteWithTheFlagAfterTheDirectConnectionFails() {
        nodes.get(2).handler = request -> null;
        var outcome = client.getAsyncClient().commitWrites(GROUP, Writes.getDefaultInstance(), TIMEOUT);
        waitUntil(() -> !nodes.get(2).requests.isEmpty());

        nodes.get(2).close();

        outcome.join().requireCommitted();
        assertThat(home.requests)
                .singleElement()
                .matches(request -> request.getCommit().getIsResend());
    }

    @Test
    void followsTheGroupToAnotherSiteAndBackToItsOwn() {
        forwardToSite(nodes.get(2), "b");
        forwardToSite(home, "b");
        commitUntilRoutedTo(nodes.get(1));

        forwardToSite(nodes.get(1), "a");
        commitUntilRoutedTo(home);
    }

    private void forwardToSite(FakeNode node, String site) {
        node.handler = request ->
                group.executeRequest(request).toBuilder().setServingSite(site).build();
    }

    private void commitUntilRoutedTo(FakeNode node) {
        node.requests.clear();
        waitUntil(() -> {
            commitEmptyWrite(TIMEOUT).requireCommitted();
            return !node.requests.isEmpty();
        });
    }
}

package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The full sites change from A and the far sites to A and the near ones, so that A could skip the demoted ones. A fails while only the demoted sites have the rows. */
class DemotionScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<Integer> sitesByDistance = IntStream.rangeClosed(1, 4)
            .mapToObj(site -> Map.entry(site, script.cluster.getNetwork().drawDelayNanos(A, site)))
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    private final List<Integer> newSites = sitesByDistance.subList(0, 2);
    private final List<Integer> demotedSites = sitesByDistance.subList(2, 4);
    private final Runnable deliverRequests = script.dropCopyMessages(
            sent -> sent.isRowRequest() && newSites.contains(sent.sender().getSite()));

    @BeforeEach
    void changeFullSites() {
        setFullSites(demotedSites);
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
        setFullSites(newSites);
        // The first write may change the successor, and so goes to every site.
        script.commitWrite(A);
        script.runFor(5 * LEASE_NANOS);
    }

    private void setFullSites(List<Integer> otherSites) {
        CommitRequest.Builder move =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        move.getSetPlacementBuilder().setHomeSite("a").addFullSites("a");
        otherSites.forEach(
                site -> move.getSetPlacementBuilder().addFullSites(ClusterSettings.Topology.formatSiteName(site)));
        script.awaitSuccesses(List.of(
                script.execute(A, script.createRequest(GROUP_ID).setCommit(move).build())));
        script.runFor(LEASE_NANOS);
    }

    @Test
    void demotedSitesGetEveryEntry() {
        script.sentMessages.clear();

        script.commitWrite(A);

        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.isAccept() && sent.body().groupId().equals(GROUP_ID))
                .extracting(ScriptedCluster.SentMessage::receiverSite)
                .containsAll(demotedSites);
    }

    @Test
    void demotedSitesServeRequestsDuringTheCopy() {
        script.commitWrite(A);
        script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);

        Request snapshotRead = script.createRequest(GROUP_ID)
                .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                .build();
        script.awaitSuccesses(List.of(script.submit(newSites.getFirst(), snapshotRead)));
        // One demoted site is left, and cannot pass a request to the other.
        script.isolateSites(demotedSites.getFirst());
        script.runFor(2 * LEASE_NANOS);
        for (int site : List.of(demotedSites.getLast(), newSites.getFirst(), newSites.getLast())) {
            script.awaitSuccesses(List.of(script.submit(site, script.createRead(GROUP_ID))));
            script.awaitSuccesses(List.of(script.submit(site, script.createWrite(GROUP_ID))));
        }
    }

    @Test
    void copyFinishesFromDemotedSitesThatAreBehind() {
        Runnable deliverMessages = script.dropMessages(sent -> demotedSites.contains(sent.receiverSite()));
        script.dropMessages(sent -> sent.message().getFetch().getIsBackground());
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.getMachine(newSites.getFirst()).killProcess().run();
        script.runFor(2 * LEASE_NANOS);
        script.isolateSites(A);

        deliverMessages.run();
        deliverRequests.run();

        long installedCount = script.getCounter(newSites.getFirst(), "installed_snapshots");
        script.runUntil(() -> script.getCounter(newSites.getFirst(), "installed_snapshots") > installedCount);
    }
}

package io.kopra.core.fork;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.kopra.api.proto.Join;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.List;

/**
 * The voters that may have been rolled back while this node was down or had no majority. Such a voter stops at this node's first
 * frame, and is then rebuilt. So one that answers is no suspect, also if it loses its disk later.
 */
final class RollbackSuspects {
    /** How long after a reconnection or a rebuild the background repair may take to reach a group. */
    private static final int REPAIR_WINDOW_LEASES = 300;

    private final NodeRuntime runtime;
    private final Topology topology;

    /** By shard, the sites whose member has not answered since the last reconnection. */
    private final int[] unansweredSites;

    /** By shard and site, the end of the window after the rebuild of a voter that had not answered. */
    private final Table<Integer, Integer, Long> rebuildWindowEndNanos = HashBasedTable.create();

    private List<Integer> rebuildingShards = List.of();
    private List<VoterSet> voterSets = List.of();
    private long inspectedMapVersion;
    private long reconnectionWindowEndNanos;
    private boolean hasUnansweredSites;

    RollbackSuspects(NodeRuntime runtime, LocalVoter localVoter) {
        this.runtime = runtime;
        topology = localVoter.topology();
        unansweredSites = new int[topology.getShardMap().getShardsCount()];
        reconnectionWindowEndNanos = runtime.getNowNanos();
        if (localVoter.incarnation() > 1) {
            startReconnection();
        }
    }

    private void startReconnection() {
        reconnectionWindowEndNanos = computeWindowEndNanos();
        hasUnansweredSites = true;
        Arrays.fill(unansweredSites, SiteSets.remove((1 << topology.getSiteCount()) - 1, topology.getSite()));
    }

    /** Returns the sites whose lost votes may have forked a group of {@code shard} that no repair has reached yet. */
    int findSuspectSites(int shard) {
        return runtime.getNowNanos() < reconnectionWindowEndNanos
                ? unansweredSites[shard] | findRebuiltSites(shard)
                : 0;
    }

    boolean haveAllAnswered(int shard) {
        return unansweredSites[shard] == 0;
    }

    /** Returns the sites whose voter was lately rebuilt instead of answering. */
    int findRebuiltSites(int shard) {
        return rebuildWindowEndNanos.row(shard).entrySet().stream()
                .filter(entry -> runtime.getNowNanos() < entry.getValue())
                .mapToInt(entry -> SiteSets.of(entry.getKey()))
                .sum();
    }

    void runTick() {
        if (inspectedMapVersion != topology.getShardMap().getVersion()) {
            inspectedMapVersion = topology.getShardMap().getVersion();
            rebuildingShards = topology.listRebuildingShards();
            voterSets = topology.listVoterSets();
        }
        boolean hasMajorities = voterSets.stream().allMatch(VoterSet::hasResponsiveMajority);
        if (!hasMajorities) {
            startReconnection();
        }
        for (int shard : rebuildingShards) {
            for (Join join : topology.getShardMap().getShards(shard).getJoinsList()) {
                if (SiteSets.contains(unansweredSites[shard] | findRebuiltSites(shard), join.getSite())) {
                    rebuildWindowEndNanos.put(shard, join.getSite(), computeWindowEndNanos());
                }
            }
        }
        if (hasMajorities && hasUnansweredSites) {
            recordAnswers();
        }
    }

    /** A shard moves away only while all its voters run. */
    private void recordAnswers() {
        hasUnansweredSites = false;
        for (int shard = 0; shard < unansweredSites.length; shard++) {
            if (unansweredSites[shard] != 0) {
                VoterSet voters = topology.findVoters(shard);
                unansweredSites[shard] &= voters == null ? 0 : ~voters.selectMemberSites(RollbackSuspects::hasAnswered);
                hasUnansweredSites |= unansweredSites[shard] != 0;
            }
        }
    }

    /** A new peer counts as responsive before its first reply, which a rolled-back one never sends. */
    private static boolean hasAnswered(Peer peer) {
        return peer.isKnownResponsive() && peer.getRoundTripMicros() > 0;
    }

    private long computeWindowEndNanos() {
        return runtime.getNowNanos()
                + REPAIR_WINDOW_LEASES * runtime.intervals().leaseNanos();
    }
}

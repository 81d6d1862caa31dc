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
import java.util.function.BooleanSupplier;

/**
 * Tells in which shards a voter may have been rolled back while this node was down or had no majority. Such a voter stops at the first
 * frame of a peer that has seen its lost votes, and is then rebuilt. So a shard is <i>verified</i> once all its members have answered
 * together for a lease duration, and a later loss of a disk is no reason for suspicion.
 */
final class RollbackSuspects {
    /** How long a suspicion lasts after a reconnection or a rebuild, unless the background repair has yet to reach some groups. */
    private static final int REPAIR_WINDOW_LEASES = 300;

    private static final int EXTENSION_LEASES = 30;

    private final NodeRuntime runtime;
    private final Topology topology;

    /** By shard, for how many more ticks all members must answer. */
    private final int[] unverifiedTickCounts;

    private final int ticksPerLease;
    private final BooleanSupplier hasLaggingGroups;

    /** By shard and site, the end of the window after a rebuild that began before the shard was verified. */
    private final Table<Integer, Integer, Long> rebuildWindowEndNanos = HashBasedTable.create();

    private List<Integer> rebuildingShards = List.of();
    private List<VoterSet> voterSets = List.of();
    private long inspectedMapVersion;
    private long reconnectionWindowEndNanos;
    private long nextExtensionNanos;
    private boolean hasUnverifiedShards;

    RollbackSuspects(NodeRuntime runtime, io.kopra.core.replica.BatchWriter batches, LocalVoter localVoter, BooleanSupplier hasLaggingGroups) {
        this.hasLaggingGroups = hasLaggingGroups;
        this.runtime = runtime;
        topology = localVoter.topology();
        ticksPerLease =
                (int) (runtime.intervals().leaseNanos() / runtime.intervals().getTickNanos());
        unverifiedTickCounts = new int[topology.getShardMap().getShardsCount()];
        reconnectionWindowEndNanos = runtime.getNowNanos();
        nextExtensionNanos = runtime.getNowNanos();
        if (localVoter.incarnation() > 1) {
            startReconnection();
        }
        this.batches = batches;
        try (var snapshot = runtime.environment().storage().acquireSnapshot()) {
            storedSites = java.util.Objects.requireNonNullElse(snapshot.getValue(io.kopra.core.environment.Table.METADATA, io.kopra.core.replica.StoreKeys.REBUILT_SITES), com.google.protobuf.ByteString.EMPTY);
        }
        for (int shard = 0; shard < storedSites.size(); shard++) {
            for (int site = 0; site < topology.getSiteCount(); site++) {
                if (SiteSets.contains(storedSites.byteAt(shard), site)) {
                    rebuildWindowEndNanos.put(shard, site, computeWindowEndNanos());
                }
            }
        }
    }

    private final io.kopra.core.replica.BatchWriter batches;
    private com.google.protobuf.ByteString storedSites;

    private void saveRebuiltSites() {
        if (rebuildWindowEndNanos.isEmpty() || !runtime.clusterVersion().isAtLeast(io.kopra.core.model.ClusterVersions.RELEASE_0_7)) {
            return;
        }
        byte[] sites = new byte[unverifiedTickCounts.length];
        for (int shard = 0; shard < sites.length; shard++) {
            sites[shard] = (byte) findRebuiltSites(shard);
        }
        var encoded = com.google.protobuf.ByteString.copyFrom(sites);
        if (!encoded.equals(storedSites)) {
            storedSites = encoded;
            batches.saveMetadata(io.kopra.core.replica.StoreKeys.REBUILT_SITES, encoded);
        }
    }

    private void startReconnection() {
        reconnectionWindowEndNanos = computeWindowEndNanos();
        hasUnverifiedShards = true;
        Arrays.fill(unverifiedTickCounts, ticksPerLease);
    }

    /** Returns whether {@code shard} may have a fork that no repair has reached yet. */
    boolean mayBeForked(int shard) {
        return runtime.getNowNanos() < reconnectionWindowEndNanos
                && (!isVerified(shard) || findRebuiltSites(shard) != 0);
    }

    /** Returns the sites that are silent or rebuilt, if the shard {@link #mayBeForked}. */
    int findSuspectSites(int shard) {
        VoterSet voters = topology.findVoters(shard);
        return voters == null || !mayBeForked(shard) ? 0 : findSilentSites(voters) | findRebuiltSites(shard);
    }

    boolean isVerified(int shard) {
        return unverifiedTickCounts[shard] == 0;
    }

    /** Returns the sites whose voter was lately rebuilt before the shard was verified. */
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
                // What a rebuilt member has copied is also at its sources, which save it themselves.
                if (join.getSite() != topology.getSite()
                        && (!isVerified(shard) || SiteSets.contains(findRebuiltSites(shard), join.getSite()))) {
                    rebuildWindowEndNanos.put(shard, join.getSite(), computeWindowEndNanos());
                }
            }
        }
        if (hasMajorities && hasUnverifiedShards) {
            recordAnswers();
        }
        extendWindowsIfLagging();
        saveRebuiltSites();
    }

    /** A window that has ended stays closed, since a later lag has another cause. */
    private void extendWindowsIfLagging() {
        long nowNanos = runtime.getNowNanos();
        long extendedNanos = nowNanos + EXTENSION_LEASES * runtime.intervals().leaseNanos();
        if (nowNanos < reconnectionWindowEndNanos && nowNanos >= nextExtensionNanos) {
            nextExtensionNanos = nowNanos + runtime.intervals().leaseNanos();
            if (hasLaggingGroups.getAsBoolean()) {
                reconnectionWindowEndNanos = Math.max(reconnectionWindowEndNanos, extendedNanos);
                rebuildWindowEndNanos
                        .rowMap()
                        .values()
                        .forEach(endNanosBySite -> endNanosBySite.replaceAll(
                                (_, endNanos) -> nowNanos < endNanos ? Math.max(endNanos, extendedNanos) : endNanos));
            }
        }
    }

    /** Called when this node first learns of a rollback. It may have missed the whole rebuild, and does not know the site. */
    void suspectUnverifiedShards() {
        for (int shard = 0; shard < unverifiedTickCounts.length; shard++) {
            for (int site = 0; site < topology.getSiteCount(); site++) {
                if (!isVerified(shard) && site != topology.getSite() && topology.findVoters(shard) != null) {
                    rebuildWindowEndNanos.put(shard, site, computeWindowEndNanos());
                }
            }
        }
    }

    /** A shard moves away only while all its voters run. */
    private void recordAnswers() {
        hasUnverifiedShards = false;
        for (int shard = 0; shard < unverifiedTickCounts.length; shard++) {
            if (!isVerified(shard)) {
                VoterSet voters = topology.findVoters(shard);
                unverifiedTickCounts[shard] = voters == null || findSilentSites(voters) == 0
                        ? unverifiedTickCounts[shard] - 1
                        : ticksPerLease;
                hasUnverifiedShards |= !isVerified(shard);
            }
        }
    }

    private static int findSilentSites(VoterSet voters) {
        return ((1 << voters.getSiteCount()) - 1) & ~voters.selectMemberSites(RollbackSuspects::isAnswering);
    }

    /** A new peer counts as responsive before its first reply, which a rolled-back one never sends. */
    private static boolean isAnswering(Peer peer) {
        return peer.isKnownResponsive() && peer.getRoundTripMicros() > 0;
    }

    private long computeWindowEndNanos() {
        return runtime.getNowNanos()
                + REPAIR_WINDOW_LEASES * runtime.intervals().leaseNanos();
    }
}

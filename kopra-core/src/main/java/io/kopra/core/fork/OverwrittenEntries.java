package io.kopra.core.fork;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Saves the uncommitted entries that another ballot overwrites after this node has restarted or regained a majority. Normally no majority
 * has accepted them. But if a voter was rolled back meanwhile, their leader may have acknowledged them, and this tail may be the last copy.
 *
 * <p>A rolled-back voter stops at the first frame that shows its loss, and is then rebuilt. So a copy is deleted once all
 * members of its shard answer, and reported if one of them is rebuilt instead.
 */
public final class OverwrittenEntries {
    /** How long after a reconnection or a rebuild the background repair may take to reach a tail. */
    private static final int REPAIR_WINDOW_LEASES = 300;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Topology topology;
    private final ReplicaSaver saver;
    private final SavedCopies copies;

    /** By shard, the end of the window after its latest rebuild. */
    private final Map<Integer, Long> rebuildWindowEndNanos = new HashMap<>();

    /** The copies whose shards had only responsive members at the previous review. */
    private Set<Long> confirmedCopyIds = Set.of();

    private List<Integer> rebuildingShards = List.of();
    private List<VoterSet> voterSets = List.of();
    private long inspectedMapVersion;
    private long reconnectionWindowEndNanos;
    private long nextReviewNanos;

    public OverwrittenEntries(
            NodeRuntime runtime, LocalVoter localVoter, ReplicaLog replicaLog, ReplicaSaver saver, SavedCopies copies) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.topology = localVoter.topology();
        this.saver = saver;
        this.copies = copies;
        nextReviewNanos = runtime.getNowNanos();
        reconnectionWindowEndNanos = localVoter.incarnation() > 1 ? computeWindowEndNanos() : runtime.getNowNanos();
        replicaLog.setOverwriteListener(this::saveEntries);
    }

    private void saveEntries(Replica replica, long firstPosition) {
        // This process has acknowledged nothing that it has not committed.
        if (runtime.getNowNanos() < reconnectionWindowEndNanos
                && !localVoter.isOwnBallot(replica.getAcceptedBallot())) {
            saver.saveTail(replica, firstPosition);
        }
    }

    public void runTick() {

        if (inspectedMapVersion != topology.getShardMap().getVersion()) {
            inspectedMapVersion = topology.getShardMap().getVersion();
            rebuildingShards = topology.listRebuildingShards();
            voterSets = topology.listVoterSets();
        }
        if (!voterSets.stream().allMatch(VoterSet::hasResponsiveMajority)) {
            reconnectionWindowEndNanos = computeWindowEndNanos();
        }
        rebuildingShards.forEach(shard -> rebuildWindowEndNanos.put(shard, computeWindowEndNanos()));
        if (runtime.getNowNanos() >= nextReviewNanos) {
            nextReviewNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
            reviewCopies();
        }
    }

    private void reviewCopies() {
        Set<Long> previousIds = confirmedCopyIds;
        confirmedCopyIds = new HashSet<>();
        for (SavedCopyRecord record : copies.listRecords(SavedCopyRecord.Stage.UNCONFIRMED)) {
            int shard = topology.computeShard(record.getCopy().getGroupId());
            if (runtime.getNowNanos() < rebuildWindowEndNanos.getOrDefault(shard, Long.MIN_VALUE)) {
                copies.saveRecord(record.toBuilder()
                        .setStage(SavedCopyRecord.Stage.REPORTED)
                        .build());
            } else if (areAllMembersResponsive(shard)) {
                confirmedCopyIds.add(record.getCopy().getCopyId());
                if (previousIds.contains(record.getCopy().getCopyId())) {
                    copies.deleteCopy(record);
                }
            }
        }
    }

    /** A shard moves away only while all its voters run. */
    private boolean areAllMembersResponsive(int shard) {
        VoterSet voters = topology.findVoters(shard);
        return voters == null
                || SiteSets.countSites(voters.selectMemberSites(Peer::isKnownResponsive)) == voters.getSiteCount();
    }

    private long computeWindowEndNanos() {
        return runtime.getNowNanos()
                + REPAIR_WINDOW_LEASES * runtime.intervals().leaseNanos();
    }
}

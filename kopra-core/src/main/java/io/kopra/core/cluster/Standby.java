package io.kopra.core.cluster;

import java.util.List;

/**
 * The shards in which this node and its peers have yet to catch up after an outage: see {@link VoterSet#getStandbySites}.
 * For each node they are the last shards of the map, so a heartbeat carries only their number.
 */
public final class Standby {
    private final Topology topology;
    private List<VoterSet> voterSets = List.of();
    private int shardCount;
    private long startCount;

    Standby(Topology topology) {
        this.topology = topology;
    }

    /** Returns how many of the map's last shards are on standby at this node, whether or not it stores them. */
    public int getShardCount() {
        return shardCount;
    }

    /** Returns a number that rises whenever all shards go on standby. */
    public long getStartCount() {
        return startCount;
    }

    /** Ends this node's standby in the shards below {@code endShard}. */
    public void activateShards(int endShard) {
        shardCount = Math.min(shardCount, topology.getShardMap().getShardsCount() - endShard);
        updateVoterSets(voterSets);
    }

    /** Puts all shards of this node on standby, because it may have missed entries in each. */
    public void startStandby() {
        if (topology.getSiteCount() > 1) {
            shardCount = topology.getShardMap().getShardsCount();
            startCount++;
        }
    }

    /** Copies this node's shards and those of each peer to {@code currentVoterSets}. */
    void updateVoterSets(List<VoterSet> currentVoterSets) {
        voterSets = currentVoterSets;
        for (VoterSet voters : voterSets) {
            voters.minStandbyShard = Integer.MAX_VALUE;
            for (int site = 0; site < voters.getSiteCount(); site++) {
                Peer peer = voters.findPeer(site);
                int firstShard =
                        topology.getShardMap().getShardsCount() - (peer == null ? shardCount : peer.standbyShardCount);
                voters.firstStandbyShards[site] = firstShard;
                voters.minStandbyShard = Math.min(voters.minStandbyShard, firstShard);
            }
        }
    }
}

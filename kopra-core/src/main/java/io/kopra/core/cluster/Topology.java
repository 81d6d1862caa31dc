package io.kopra.core.cluster;

import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's view of the shard map. */
public final class Topology {
    private final int memberId;
    private final int site;

    private List<String> procedureNames;
    private final Map<Integer, Member> membersById = new HashMap<>();
    private final GenerationGate generationGate = new GenerationGate();
    private Map<Integer, Peer> peersById = new LinkedHashMap<>();
    private final Set<Integer> formerVoterIds = new HashSet<>();
    private long peerRollbackMillis;
    private List<String> quarantinedProcedureNames = List.of();
    private volatile ShardMap shardMap;
    private final RecentMaps recentMaps;
    private boolean isDiskVerified = true;
    private boolean hasSkippedPeers;
    private long mapActiveUntilNanos = Long.MIN_VALUE;

    /** The shard in whose current epoch this node has promised to cast no more votes, or -1. */
    private int stoppedShard = -1;

    /** By shard, or null if this node does not store it. Shards with the same voters share one instance. */
    private @Nullable VoterSet[] voterSets = new VoterSet[0];

    public Topology(ShardMap shardMap, int memberId, int site, List<String> procedureNames, long nowNanos) {
        this.shardMap = shardMap;
        this.memberId = memberId;
        this.site = site;

        this.procedureNames = procedureNames;
        recentMaps = new RecentMaps(shardMap);
        adoptShardMap(shardMap, nowNanos);
    }

    /** Replaces the map, and keeps the observations of peers that remain. */
    public void adoptShardMap(ShardMap newShardMap, long nowNanos) {
        if (stoppedShard >= 0
                && newShardMap.getShards(stoppedShard).getEpoch()
                        != shardMap.getShards(stoppedShard).getEpoch()) {
            stoppedShard = -1;
        }
        // Thousands of shards have a few distinct records, which stay in the processor's caches once they are shared.
        Map<Shard, Shard> distinctRecords = new HashMap<>();
        ShardMap.Builder builder = newShardMap.toBuilder().clearShards();
        newShardMap
                .getShardsList()
                .forEach(record -> builder.addShards(distinctRecords.computeIfAbsent(record, _ -> record)));
        shardMap = builder.build();
        recentMaps.addMap(shardMap, nowNanos);
        membersById.clear();
        shardMap.getMembersList().forEach(member -> membersById.put(member.getMemberId(), member));
        Map<Integer, Peer> previousPeers = peersById;
        peersById = new LinkedHashMap<>();
        formerVoterIds.clear();
        voterSets = new VoterSet[shardMap.getShardsCount()];
        Map<Shard, VoterSet> distinctSets = new HashMap<>();
        for (int shard = 0; shard < voterSets.length; shard++) {
            Shard record = shardMap.getShards(shard);
            if (record.getMemberIds(site) == memberId) {
                voterSets[shard] =
                        distinctSets.computeIfAbsent(record, _ -> createVoterSet(record, previousPeers, nowNanos));
            }
        }
    }

    private VoterSet createVoterSet(Shard record, Map<Integer, Peer> previousPeers, long nowNanos) {
        @Nullable Peer[] peers = new Peer[record.getMemberIdsCount()];
        for (int peerSite = 0; peerSite < peers.length; peerSite++) {
            if (peerSite != site) {
                peers[peerSite] = peersById.computeIfAbsent(record.getMemberIds(peerSite), id -> {
                    Member member = Objects.requireNonNull(membersById.get(id));
                    Peer previous = previousPeers.get(id);
                    return previous != null && previous.getMember().getAddress().equals(member.getAddress())
                            ? previous
                            : new Peer(member, nowNanos);
                });
            }
        }
        int sourceId = ShardRecords.getSourceId(record, site);
        if (sourceId != memberId) {
            formerVoterIds.add(sourceId);
        }
        VoterSet voters = new VoterSet(record, site, peers);
        compareProcedures(voters);
        return voters;
    }

    /** Called for each voter set whenever a peer reports other procedures than before. */
    void compareProcedures(VoterSet voters) {
        voters.sitesLackingProcedures = InstalledProcedures.findLackingSites(
                voters, procedureNames, shardMap.getProcedures().getActiveNumber() != 0);
        voters.hasHeardFromPeer =
                getSiteCount() == 1 || voters.selectMemberSites(peer -> peer.hasSentHeartbeat) != SiteSets.of(site);
    }

    /** Returns the sorted names of the procedures that this node has installed. */
    public List<String> getProcedureNames() {
        return procedureNames;
    }

    public void setProcedureNames(List<String> names) {
        if (!names.equals(procedureNames)) {
            procedureNames = names;
            listVoterSets().forEach(this::compareProcedures);
        }
    }

    /** Returns the {@code peer_rollback_millis} that this node's heartbeats carry. */
    public long getPeerRollbackMillis() {
        return peerRollbackMillis;
    }

    public void setPeerRollbackMillis(long wallMillis) {
        peerRollbackMillis = wallMillis;
    }

    /** Returns the procedures that this node asks its peers to run only in child processes. */
    public List<String> getQuarantinedProcedureNames() {
        return quarantinedProcedureNames;
    }

    public void setQuarantinedProcedureNames(List<String> names) {
        quarantinedProcedureNames = names;
    }

    /** Any thread may call this. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    /** Returns whether a controller has probed this node recently, and so has a majority on its branch of the map. */
    public boolean isMapActive(long nowNanos) {
        return nowNanos < mapActiveUntilNanos;
    }

    public void setMapActiveUntil(long deadlineNanos) {
        mapActiveUntilNanos = deadlineNanos;
    }

    RecentMaps getRecentMaps() {
        return recentMaps;
    }

    public int getMemberId() {
        return memberId;
    }

    /** Returns whether this node's disk is known to lack no vote that matters. Until then it votes in no shard. */
    public boolean isDiskVerified() {
        return isDiskVerified;
    }

    public void setDiskVerified(boolean isDiskVerified) {
        this.isDiskVerified = isDiskVerified;
    }

    public void setHasSkippedPeers(boolean hasSkippedPeers) {
        this.hasSkippedPeers = hasSkippedPeers;
    }

    /**
     * Returns whether a voter of the system shard was forced to start without some peers, and has yet to repeat its resync. Its
     * vote can then commit a map with the version of one that those peers hold. False unless this node votes in that shard.
     */
    public boolean hasForcedSystemVoter() {
        VoterSet voters = findVotersIfVoting(ShardRecords.computeSystemShard(shardMap));
        return voters != null
                && (hasSkippedPeers
                        || voters.selectMemberSites(peer -> peer.hasSkippedPeers && !peer.isDisconnected)
                                != SiteSets.of(site));
    }

    public GenerationGate getGenerationGate() {
        return generationGate;
    }

    /** Returns whether this node attests that a majority which includes it has lost no commit in its generation. */
    public boolean isHistoryVerified() {
        return isDiskVerified && !generationGate.isGenerationRequired();
    }

    /** Ends this node's votes in {@code shard}, until the shard's next epoch. */
    public void stopVoting(int shard) {
        stoppedShard = shard;
    }

    /** Returns the site of this node. */
    public int getSite() {
        return site;
    }

    public int getSiteCount() {
        return shardMap.getSitesCount();
    }

    public int getMajority() {
        return getSiteCount() / 2 + 1;
    }

    public String getSiteName(int siteIndex) {
        return shardMap.getSites(siteIndex).getName();
    }

    public List<String> listSiteNames(int sites) {
        return IntStream.range(0, getSiteCount())
                .filter(index -> SiteSets.contains(sites, index))
                .mapToObj(this::getSiteName)
                .toList();
    }

    /** Returns the sites that may hold rows. */
    public int getStorageSites() {
        int sites = 0;
        for (int index = 0; index < getSiteCount(); index++) {
            sites |= shardMap.getSites(index).getIsWitnessOnly() ? 0 : SiteSets.of(index);
        }
        return sites;
    }

    public int computeShard(String groupId) {
        return Shards.computeShard(groupId, voterSets.length);
    }

    public @Nullable Member findMember(int id) {
        return membersById.get(id);
    }

    public @Nullable Peer findPeer(int id) {
        return peersById.get(id);
    }

    /** Returns whether member {@code id} holds this site's votes in a shard that this node is joining. */
    public boolean isFormerVoter(int id) {
        return formerVoterIds.contains(id);
    }

    public Collection<Peer> getPeers() {
        return peersById.values();
    }

    /** Returns the voters of {@code shard}, or null if this node is not its site's member. */
    public @Nullable VoterSet findVoters(int shard) {
        return voterSets[shard];
    }

    /** Returns the voters of {@code shard}, or null if this node does not vote there, as while it is joining. */
    public @Nullable VoterSet findVotersIfVoting(int shard) {
        VoterSet voters = voterSets[shard];
        return voters != null && voters.isVoting(site) && isDiskVerified && shard != stoppedShard ? voters : null;
    }

    /** Returns this node's shards in which a member joins in the place of a voter whose data is lost. */
    public List<Integer> listRebuildingShards() {
        return IntStream.range(0, voterSets.length)
                .filter(shard -> voterSets[shard] != null && ShardRecords.isRebuilding(shardMap.getShards(shard)))
                .boxed()
                .toList();
    }

    /** Returns the distinct voter sets that include this node. */
    public List<VoterSet> listVoterSets() {
        return Arrays.stream(voterSets).filter(Objects::nonNull).distinct().toList();
    }
}

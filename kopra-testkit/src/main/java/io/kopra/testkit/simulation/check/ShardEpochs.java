package io.kopra.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The records that one shard has had, the one that each member has durably adopted, and its permitted losses. */
final class ShardEpochs {
    private final NavigableMap<Long, Shard> recordsByEpoch = new TreeMap<>();
    private final Map<Long, Long> mapVersionsByEpoch = new HashMap<>();
    private final Map<Integer, Shard> recordsByMemberId = new HashMap<>();
    /** For each record, the value of {@link #lossCount} when it was first seen. */
    private final Map<Shard, Integer> lossCountsByRecord = new HashMap<>();

    private final Set<Integer> wipedMemberIds = new HashSet<>();
    /** The backfills of the planned moves that have started since the last permitted loss, from a voter with all its rows. */
    private final Set<Backfill> postLossBackfills = new HashSet<>();

    private final IntPredicate isForced;
    private final Map<Integer, Integer> sitesByMemberId = new HashMap<>();
    private final Map<Integer, Integer> memberIdsByAliasId = new HashMap<>();
    private int lossCount;
    private long latestMapVersion;
    private int lostCopySites;

    /** {@code isForced} selects the members that are forced to start, and do not vote yet. */
    ShardEpochs(Shard firstRecord, IntPredicate isForced) {
        this.isForced = isForced;
        addRecord(firstRecord);
        firstRecord.getMemberIdsList().forEach(memberId -> recordAdoption(memberId, firstRecord.getEpoch()));
    }

    void addRecord(Shard record) {
        recordsByEpoch.put(record.getEpoch(), record);

        for (int site = 0; site < record.getMemberIdsCount(); site++) {
            sitesByMemberId.put(record.getMemberIds(site), site);
        }
        lossCountsByRecord.putIfAbsent(ShardRecords.clearTransfers(record), lossCount);
    }

    /** Like {@link #addRecord}. Learners and backfills change within an epoch, whose record is that of the latest map. */
    void addRecordOfMap(ShardMap shardMap, int index) {
        // Every node saves each map.
        if (lossCount == 0
                && shardMap.getVersion() == latestMapVersion
                && shardMap.getShards(index).equals(getLatestRecord())) {
            return;
        }
        Shard record = shardMap.getShards(index);
        for (int learnerId : record.getLearnerIdsList()) {
            sitesByMemberId.put(
                    learnerId,
                    requireNonNull(ShardRecords.findMemberById(shardMap, learnerId))
                            .getSite());
        }
        if (shardMap.getVersion() > latestMapVersion) {
            latestMapVersion = shardMap.getVersion();
            updateLostCopies(shardMap, record);
            recordPlannedMoves(shardMap.getVersion(), record);
        } else if (record.getEpoch() > getLatestRecord().getEpoch()) {
            // A lost map may have a higher version.
            updateLostCopies(shardMap, record);
        }
        long latestVersion = mapVersionsByEpoch.merge(record.getEpoch(), shardMap.getVersion(), Math::max);
        if (latestVersion == shardMap.getVersion()
                || !ShardRecords.clearTransfers(record)
                        .equals(ShardRecords.clearTransfers(
                                recordsByEpoch.getOrDefault(record.getEpoch(), Shard.getDefaultInstance())))) {
            addRecord(record);
        }
    }

    /** Follows the member's present disk as {@code aliasId}, since another disk gets its id. Its further votes choose nothing. */
    void addAlias(int memberId, int aliasId, int site) {
        memberIdsByAliasId.put(aliasId, memberId);
        sitesByMemberId.put(aliasId, site);
        recordsByMemberId.put(aliasId, getAdoptedRecord(memberId));
    }

    void recordAdoption(int memberId, long epoch) {
        recordsByMemberId.put(memberId, requireNonNull(recordsByEpoch.get(epoch)));
        wipedMemberIds.remove(memberId);
    }

    /**
     * Returns whether a map has given up a disk of the backfill's site since that site last had all its rows, or a permitted
     * loss may have destroyed them.
     */
    boolean hasLostCopy(Backfill backfill) {
        return SiteSets.contains(lostCopySites, backfill.getSite())
                || (lossCount > 0 && !postLossBackfills.contains(backfill));
    }

    private void recordPlannedMoves(long mapVersion, Shard record) {
        Shard previous = getLatestRecord();
        for (Join join : record.getJoinsList()) {
            if (join.getEpoch() == mapVersion
                    && !record.getIsRecovering()
                    && join.getFormerMemberId() != ShardRecords.NO_MEMBER
                    && join.getFormerMemberId() == ShardRecords.getVoterId(previous, join.getSite())
                    && ShardRecords.findBackfill(previous, join.getSite()) == null) {
                postLossBackfills.add(Backfill.newBuilder()
                        .setSite(join.getSite())
                        .setJoinEpoch(mapVersion)
                        .build());
            }
        }
    }

    private void updateLostCopies(ShardMap shardMap, Shard record) {
        Shard previous = getLatestRecord();
        ShardRecords.streamRowSourceIds(previous)
                .filter(memberId -> !record.equals(previous) && ShardRecords.isEvicted(shardMap, memberId))
                .forEach(memberId -> lostCopySites |= SiteSets.of(getSite(memberId)));
        for (int site = 0; site < record.getMemberIdsCount(); site++) {
            // A rolled-back map has a higher version, and an older record.
            if (record.getEpoch() >= previous.getEpoch()
                    && ShardRecords.findJoin(record, site) == null
                    && ShardRecords.findBackfill(record, site) == null) {
                lostCopySites = SiteSets.remove(lostCopySites, site);
            }
        }
    }

    boolean isForced(int memberId) {
        return isForced.test(memberId);
    }

    void recordWipedDisk(int memberId) {
        wipedMemberIds.add(memberId);
    }

    boolean hasDisk(int memberId) {
        return !wipedMemberIds.contains(memberId);
    }

    /** After a permitted loss of maps, forgets the records above every one that a disk still has. */
    void removeLostRecords() {
        recordsByMemberId.entrySet().stream()
                .filter(adoption -> hasDisk(adoption.getKey()))
                .mapToLong(adoption -> adoption.getValue().getEpoch())
                .max()
                .ifPresent(epoch -> recordsByEpoch.tailMap(epoch, false).clear());
    }

    void recordPermittedLoss() {
        lossCount++;
        postLossBackfills.clear();
    }

    int getLossCount() {
        return lossCount;
    }

    /** Returns the number of losses that had been permitted when the member's adopted epoch started. */
    int getEpochLossCount(int memberId) {
        return lossCount == 0
                ? 0
                : lossCountsByRecord.getOrDefault(ShardRecords.clearTransfers(getAdoptedRecord(memberId)), 0);
    }

    Shard getAdoptedRecord(int memberId) {
        return recordsByMemberId.getOrDefault(memberId, Shard.getDefaultInstance());
    }

    int getSite(int memberId) {
        return requireNonNull(sitesByMemberId.get(memberId));
    }

    Shard getLatestRecord() {
        return requireNonNull(recordsByEpoch.lastEntry()).getValue();
    }

    /** Returns the epoch in which the member votes now, or 0 if it is not a voter in the epoch that it has adopted. */
    long getVotingEpoch(int memberId) {
        Shard record = getAdoptedRecord(memberId);
        return record.getEpoch() != 0 && isVoter(record, memberIdsByAliasId.getOrDefault(memberId, memberId))
                ? record.getEpoch()
                : 0;
    }

    /**
     * Returns the highest position that a majority of one epoch's voters have accepted. A vote counts from the epoch in
     * which it was cast for as long as its member stays a voter, because each later member copies it.
     *
     * @param votes by member and by the epoch of the vote, the accepted position
     */
    long computeMajorityPosition(Map<Integer, Map<Long, Long>> votes) {
        long[] positions = new long[getLatestRecord().getMemberIdsCount()];
        int[] voterIds = new int[positions.length];
        long majorityPosition = 0;
        for (Shard record : recordsByEpoch.values()) {
            for (int site = 0; site < positions.length; site++) {
                int memberId = record.getMemberIds(site);
                boolean isVoter = (record.getJoiningSites() >> site & 1) == 0;
                long carried = isVoter && voterIds[site] == memberId ? positions[site] : 0;
                voterIds[site] = memberId;
                positions[site] =
                        Math.max(carried, votes.getOrDefault(memberId, Map.of()).getOrDefault(record.getEpoch(), 0L));
            }
            long[] sortedPositions = positions.clone();
            Arrays.sort(sortedPositions);
            majorityPosition = Math.max(majorityPosition, sortedPositions[positions.length / 2]);
        }
        return majorityPosition;
    }

    private static boolean isVoter(Shard record, int memberId) {
        int site = record.getMemberIdsList().indexOf(memberId);
        return site >= 0 && (record.getJoiningSites() >> site & 1) == 0;
    }
}

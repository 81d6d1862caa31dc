package io.kopra.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.kopra.api.proto.Shard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The records that one shard has had, and the epoch that each member has durably adopted. */
final class ShardEpochs {
    private final NavigableMap<Long, Shard> recordsByEpoch = new TreeMap<>();
    private final Map<Integer, Long> epochsByMemberId = new HashMap<>();
    private final Map<Integer, Integer> sitesByMemberId = new HashMap<>();

    ShardEpochs(Shard firstRecord) {
        addRecord(firstRecord);
        firstRecord.getMemberIdsList().forEach(memberId -> epochsByMemberId.put(memberId, firstRecord.getEpoch()));
    }

    void addRecord(Shard record) {
        recordsByEpoch.put(record.getEpoch(), record);
        for (int site = 0; site < record.getMemberIdsCount(); site++) {
            sitesByMemberId.put(record.getMemberIds(site), site);
        }
    }

    void recordAdoption(int memberId, long epoch) {
        epochsByMemberId.put(memberId, epoch);
    }

    int getSite(int memberId) {
        return requireNonNull(sitesByMemberId.get(memberId));
    }

    Shard getLatestRecord() {
        return requireNonNull(recordsByEpoch.lastEntry()).getValue();
    }

    /** Returns the epoch in which the member votes now, or 0 if it is not a voter in the epoch that it has adopted. */
    long getVotingEpoch(int memberId) {
        long epoch = epochsByMemberId.getOrDefault(memberId, 0L);
        return epoch != 0 && isVoter(requireNonNull(recordsByEpoch.get(epoch)), memberId) ? epoch : 0;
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
                boolean isVoter = isVoter(record, memberId);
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

    private boolean isVoter(Shard record, int memberId) {
        int site = sitesByMemberId.getOrDefault(memberId, 0);
        return record.getMemberIds(site) == memberId && (record.getJoiningSites() >> site & 1) == 0;
    }
}

package io.kopra.core.transfer;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Chooses the member from which a group's rows are fetched. */
final class RowSources {
    private static final int SILENCE_LEASES = 10;

    /** In order of preference. */
    private enum Rank {
        OWN_SITE_VOTER,
        FULL_SITE_VOTER,
        /** A demoted site or a former voter may still have rows. */
        OTHER_MEMBER,
        /** Has let a stream time out. Only peers send heartbeats. */
        SILENT_MEMBER
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final InboundStreams streams;
    private final Map<Integer, Long> silenceEndNanosByMemberId = new HashMap<>();

    RowSources(NodeRuntime runtime, Topology topology, InboundStreams streams) {
        this.runtime = runtime;
        this.topology = topology;
        this.streams = streams;
    }

    /** Returns the reachable members that may have rows of {@code shard}, by their stream counts and then by distance. */
    List<Member> listCandidates(int shard) {
        VoterSet voters = topology.findVoters(shard);
        return ShardRecords.streamRowSourceIds(topology.getShardMap().getShards(shard))
                .filter(memberId -> memberId != topology.getMemberId() && !streams.isUnreachable(memberId))
                .mapToObj(memberId -> Objects.requireNonNull(topology.findMember(memberId)))
                .sorted(Comparator.<Member>comparingInt(member -> streams.countStreams(member.getMemberId()))
                        .thenComparingInt(member ->
                                voters == null ? 0 : voters.getDistanceMicros(topology.getSite(), member.getSite())))
                .toList();
    }

    /** Returns those of {@code candidates} that have the best rank for {@code transfer}, in the same order. */
    List<Member> selectSources(RowTransfer transfer, List<Member> candidates) {
        List<Member> sources = new ArrayList<>();
        Rank bestRank = Rank.SILENT_MEMBER;
        for (Member member : candidates) {
            Rank rank = rankSource(transfer.replica, member);
            if (rank.compareTo(bestRank) <= 0 && !transfer.failedSourceIds.contains(member.getMemberId())) {
                if (rank != bestRank) {
                    sources.clear();
                    bestRank = rank;
                }
                sources.add(member);
            }
        }
        return sources;
    }

    private Rank rankSource(Replica replica, Member member) {
        if (runtime.getNowNanos() < silenceEndNanosByMemberId.getOrDefault(member.getMemberId(), Long.MIN_VALUE)) {
            return Rank.SILENT_MEMBER;
        }
        if (findVoterSite(replica, member.getMemberId()) < 0
                || !Placements.isRowSite(replica.getPlacement(), member.getSite())) {
            return Rank.OTHER_MEMBER;
        }
        return member.getSite() == topology.getSite() ? Rank.OWN_SITE_VOTER : Rank.FULL_SITE_VOTER;
    }

    /** Returns the site for which {@code memberId} votes in the replica's shard, or -1. */
    int findVoterSite(Replica replica, int memberId) {
        Shard shard = topology.getShardMap().getShards(replica.getShard());
        int site = shard.getMemberIdsList().indexOf(memberId);
        return site >= 0 && ShardRecords.getVoterId(shard, site) == memberId ? site : -1;
    }

    void recordTimeout(int memberId) {
        if (topology.findPeer(memberId) == null) {
            silenceEndNanosByMemberId.put(
                    memberId,
                    runtime.getNowNanos() + SILENCE_LEASES * runtime.intervals().leaseNanos());
        }
    }
}

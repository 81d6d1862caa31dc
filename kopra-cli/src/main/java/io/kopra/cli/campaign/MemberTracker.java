package io.kopra.cli.campaign;

import com.google.common.collect.Sets;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.PeerStatus;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.client.AdminClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.testkit.history.Guarantee;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the shard map, and reports a member that leaves it although its disk was not touched. Thread-safe. */
final class MemberTracker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    private final MembershipAdmin admin;
    private final FaultLog log;
    private final Map<Integer, String> intactNamesById = new HashMap<>();
    private final Set<Integer> removedIds = new HashSet<>();
    private final Set<Integer> damagedIds = new HashSet<>();
    private long newestVersion;

    MemberTracker(AdminClient client, FaultLog log) {
        admin = new MembershipAdmin(client, Duration.ofSeconds(5));
        this.log = log;
    }

    MembershipAdmin getAdmin() {
        return admin;
    }

    /** Returns null if no node answers, or only nodes with an old map. */
    @Nullable
    View findView() throws InterruptedException {
        try {
            View view = admin.fetchView();
            return tryAdoptView(view) ? view : null;
        } catch (KopraException _) {
            return null;
        }
    }

    /** Returns null if the faults end first. */
    @Nullable
    View awaitView(Predicate<View> condition) throws InterruptedException {
        while (log.sleepUnlessEnded(POLL_INTERVAL)) {
            View view = findView();
            if (view != null && condition.test(view)) {
                return view;
            }
        }
        return null;
    }

    /** Announces that the member will leave the map. */
    synchronized void expectRemoval(Member member) {
        removedIds.add(member.getMemberId());
        intactNamesById.remove(member.getMemberId());
    }

    /** Announces that the member's disk has lost writes. It leaves the map only if some peer has seen those. */
    synchronized void allowRemoval(Member member) {
        damagedIds.add(member.getMemberId());
        intactNamesById.remove(member.getMemberId());
    }

    /**
     * Returns whether every shard is at its voters, and each member that was to leave has left. A damaged member that remains
     * must hold a grant from every peer, since a peer grants only after it has compared its record with the member's disk.
     */
    synchronized boolean isSettled(View view) {
        return ShardMaps.isConverged(view.shardMap())
                && view.shardMap().getMembersList().stream()
                        .noneMatch(member -> removedIds.contains(member.getMemberId())
                                || (damagedIds.contains(member.getMemberId()) && !hasAllGrants(view, member)));
    }

    private static boolean hasAllGrants(View view, Member member) {
        return view.isRunning(member)
                && view.getStatus(member).getPeersList().stream().allMatch(PeerStatus::getHasGrant);
    }

    private synchronized boolean tryAdoptView(View view) {
        if (view.shardMap().getVersion() < newestVersion) {
            return false;
        }
        newestVersion = view.shardMap().getVersion();
        Set<Integer> memberIds = new HashSet<>();
        for (Member member : view.shardMap().getMembersList()) {
            memberIds.add(member.getMemberId());
            if (view.isRunning(member)
                    && !removedIds.contains(member.getMemberId())
                    && !damagedIds.contains(member.getMemberId())) {
                intactNamesById.put(member.getMemberId(), member.getNodeName());
            }
        }
        for (int lostId : Sets.difference(intactNamesById.keySet(), memberIds).immutableCopy()) {
            log.recordFailure(
                    Guarantee.RECOVERY,
                    "Member %d, node %s, was replaced although its disk was intact"
                            .formatted(lostId, intactNamesById.remove(lostId)));
        }
        return true;
    }
}

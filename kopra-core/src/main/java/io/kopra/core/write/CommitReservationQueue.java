package io.kopra.core.write;

import io.kopra.api.Limits;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Response;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fair contention on one group. A stale optimistic transaction waits here for its refusal. The refusal is sent when the
 * tail has committed, and the group is then reserved for the rerun, which therefore commits. Sites take turns in order,
 * so the leader's own site cannot starve the others.
 */
final class CommitReservationQueue {
    /** Further stale transactions are refused at once, and back off in their clients. */
    private static final int MAX_WAITERS_PER_SITE = 2;

    /** A turn allows for a refusal, a few sequential reads and a commit. */
    private static final int TURN_ROUND_TRIPS = 5;

    /** {@code refusal} is valid once {@code logPosition} has committed. */
    record Waiter(PendingCall call, int clientSite, Response refusal, long logPosition) {}

    /** Sends a refusal once this node has confirmed that it leads, and so has the latest position. */
    interface RefusalSender {
        void sendRefusal(Replica replica, VoterSet voters, PendingCall call, Response refusal);
    }

    private final RefusalSender refusalSender;
    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final List<Waiter> waiters = new ArrayList<>();
    private int lastSite;
    /** Nonzero during a turn. */
    private long turnId;

    private long turnEndNanos;
    private long pauseStartNanos;
    private long nextTurnNanos;
    private boolean hasOtherWrites;

    /** When the turn would end without {@code reservation_millis}. Writes that wait beyond it then get equal time. */
    private long defaultEndNanos;

    CommitReservationQueue(NodeRuntime runtime, LocalVoter localVoter, RefusalSender refusalSender) {
        this.refusalSender = refusalSender;
        this.runtime = runtime;
        this.localVoter = localVoter;
    }

    /** Returns false if too many transactions of the call's site wait already. */
    boolean tryAddWaiter(PendingCall call, Response refusal, long logPosition) {
        waiters.removeIf(waiter -> waiter.call().isDone());
        int site = findClientSite(call);
        return waiters.stream().filter(waiter -> waiter.clientSite() == site).count() < MAX_WAITERS_PER_SITE
                && waiters.add(new Waiter(call, site, refusal, logPosition));
    }

    private int findClientSite(PendingCall call) {
        String siteName = call.getRequest().getCommit().getRedirectingSite();
        return IntStream.range(0, localVoter.topology().getSiteCount())
                .filter(site -> localVoter.topology().getSiteName(site).equals(siteName))
                .findFirst()
                .orElse(call.getOrigin().site());
    }

    List<Waiter> getWaiters() {
        return waiters;
    }

    boolean isIdle() {
        return waiters.isEmpty() && turnId == 0;
    }

    /** Notes a write with no base position. Such writes get at least half of the time. */
    void recordOtherWrite() {
        hasOtherWrites = true;
    }

    /** Ends the turn if {@code call} is its rerun, and returns whether it is. */
    boolean tryFinishTurn(PendingCall call) {
        boolean isRerun = turnId != 0 && call.getRequest().getCommit().getTurnId() == turnId;
        if (isRerun) {
            finishTurn();
        }
        return isRerun;
    }

    private void finishTurn() {
        long nowNanos = runtime.getNowNanos();
        // At least one run of writes goes between two turns, even if this time has passed by then.
        nextTurnNanos = nowNanos + (hasOtherWrites ? nowNanos - pauseStartNanos : 0);
        turnId = 0;
        pauseStartNanos = 0;
    }

    /**
     * Starts the next turn if it is due and the tail has committed. Returns whether proposals must pause, for a turn or
     * for the tail before one.
     */
    boolean advanceTurns(Replica replica, VoterSet voters, boolean hasWaitingWrites) {
        long nowNanos = runtime.getNowNanos();
        hasOtherWrites |= turnId != 0 && hasWaitingWrites && defaultEndNanos < Math.min(nowNanos, turnEndNanos);
        if (turnId != 0 && nowNanos >= turnEndNanos) {
            finishTurn();
        }
        removeLateWaiters(replica, voters);
        if (turnId != 0) {
            return true;
        }
        if (waiters.isEmpty()) {
            pauseStartNanos = 0;
            return false;
        }
        if (pauseStartNanos == 0) {
            if (nextTurnNanos != 0 && (hasWaitingWrites || nowNanos < nextTurnNanos)) {
                nextTurnNanos = nowNanos < nextTurnNanos ? nextTurnNanos : 0;
                return false;
            }
            pauseStartNanos = nowNanos;
            hasOtherWrites = false;
        }
        if (!replica.hasTail()) {
            startTurn(replica, voters);
        }
        return true;
    }

    /** Refuses without a turn each waiter that would time out before it could read and commit again. */
    private void removeLateWaiters(Replica replica, VoterSet voters) {
        for (Waiter waiter : List.copyOf(waiters)) {
            PendingCall.Origin origin = waiter.call().getOrigin();
            long neededNanos = computeTurnNanos(voters, waiter.clientSite()) / 2;
            if (origin.deadlineNanos() - runtime.getNowNanos() < neededNanos
                    && waiter.logPosition() <= replica.getCommitPosition()) {
                waiters.remove(waiter);
                refusalSender.sendRefusal(replica, voters, waiter.call(), waiter.refusal());
            }
        }
        waiters.removeIf(waiter -> waiter.call().isDone());
    }

    private long computeTurnNanos(VoterSet voters, int site) {
        long roundTripNanos = voters.getRoundTripMicros(localVoter.getSite(), site) * 1000L;
        Intervals intervals = runtime.intervals();
        return Math.min(
                TURN_ROUND_TRIPS * roundTripNanos + intervals.getTickNanos() / 2, intervals.getAcceptTimeoutNanos());
    }

    /** A client that dies after its refusal delays the group's other writes by at most this. */
    private long computeRequestedNanos(PendingCall call) {
        long requestedMillis =
                Integer.toUnsignedLong(call.getRequest().getCommit().getReservationMillis());
        return Math.min(
                Math.min(requestedMillis, Limits.MAX_RESERVATION.toMillis()) * 1_000_000,
                call.getOrigin().deadlineNanos() - runtime.getNowNanos());
    }

    private void startTurn(Replica replica, VoterSet voters) {
        int siteCount = voters.getSiteCount();
        Waiter next = Collections.min(
                waiters,
                Comparator.comparingInt(waiter -> Math.floorMod(waiter.clientSite() - lastSite - 1, siteCount)));
        waiters.remove(next);
        lastSite = next.clientSite();
        turnId = runtime.environment().random().nextLong(1, Long.MAX_VALUE);
        long defaultNanos = computeTurnNanos(voters, lastSite);
        long requestedNanos = computeRequestedNanos(next.call());
        defaultEndNanos = runtime.getNowNanos() + defaultNanos;
        turnEndNanos = runtime.getNowNanos() + Math.max(defaultNanos, requestedNanos);
        runtime.countEvent(EventCounts.Event.TURNS);
        ReadVersion version = localVoter.getReadVersion(replica);
        Response.Builder refusal =
                next.refusal().toBuilder().setPosition(version.position()).setHistoryId(version.historyId());
        refusal.getErrorBuilder().setTurnId(turnId);
        refusalSender.sendRefusal(replica, voters, next.call(), refusal.build());
    }
}

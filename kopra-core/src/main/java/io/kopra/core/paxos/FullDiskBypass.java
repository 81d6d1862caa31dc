package io.kopra.core.paxos;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.PlacementRefresh;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowView;
import io.kopra.core.runtime.NodeRuntime;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Makes a group's entries stable without a full replica that has no space for them, if need be by promoting witnesses.
 * That replica then skips the entries, which drops its rows, and copies the remaining ones.
 *
 * <p>It does so only for a group that is smaller than those entries. The witnesses hold them until they are stable, so a
 * promotion frees more of their space than its copy takes.
 */
public final class FullDiskBypass {
    /** With {@link #MAX_GROUP_COUNT}, bounds the space that a witness needs until it has dropped the entries. */
    static final int MAX_GROUP_BYTES = 8 << 20;

    private static final int MAX_GROUP_COUNT = 4;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final Retention retention;
    private final BiConsumer<Call, Consumer<Response>> submitter;
    private final ActiveGroups<Fetch> requests = new ActiveGroups<>();

    public FullDiskBypass(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            Retention retention,
            BiConsumer<Call, Consumer<Response>> submitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.retention = retention;
        this.submitter = submitter;
    }

    /** A request that is ignored here is repeated after the sender's next scan. */
    public void handleFetch(Replica replica, Fetch fetch) {
        if (fetch.getRefusedLogBytes() <= 0
                || requests.getGroupCount() >= MAX_GROUP_COUNT
                || requests.findState(replica) != null
                || replica.getStablePosition() > fetch.getCommitPosition()
                || !canBypass(replica)) {
            return;
        }
        long maxBytes = Math.min(fetch.getRefusedLogBytes(), MAX_GROUP_BYTES);
        requests.putState(replica, fetch);
        replicas.queryRows(replica, rows -> isSmallerThan(rows, maxBytes), isSmall -> {
            if (isSmall && canBypass(replica)) {
                startBypass(replica);
            } else {
                requests.removeState(replica);
            }
        });
    }

    private boolean canBypass(Replica replica) {
        VoterSet voters = localVoter.findVoters(replica);
        return voters != null
                && retention.isFullReplica(replica)
                && SiteSets.countSites(voters.getWritableSites(runtime.isDiskFull())
                                & localVoter.topology().getStorageSites())
                        >= voters.getMajority();
    }

    private static boolean isSmallerThan(RowView rows, long maxBytes) {
        AtomicLong byteCount = new AtomicLong();
        rows.visitUncachedRows(
                ByteString.EMPTY,
                (_, _, keyBytes, _, valueBytes) -> byteCount.addAndGet(keyBytes + valueBytes) < maxBytes);
        return byteCount.get() < maxBytes;
    }

    private void startBypass(Replica replica) {
        long durationNanos = runtime.intervals().leaseNanos();
        replica.getActivity().bypassEndNanos = runtime.getNowNanos() + durationNanos;
        runtime.timers().scheduleAfter(durationNanos, () -> requests.removeState(replica));
        retention.queryApplied(replica);
        submitter.accept(
                Call.newBuilder()
                        .setRequest(Request.newBuilder().setGroupId(replica.getGroupId()))
                        .setPlacementRefresh(PlacementRefresh.getDefaultInstance())
                        .build(),
                _ -> {});
    }
}

package io.kopra.bench.workload;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ShardMap;
import io.kopra.bench.BenchOptions;
import io.kopra.bench.measure.ClusterMonitor;
import io.kopra.client.CommitOutcome;
import java.time.Duration;
import java.util.List;

/** What a run gives to its workload. */
public record RunContext(
        BenchOptions options,
        GroupSet groups,
        GroupSweeper sweeper,
        Traffic traffic,
        ShardMap shardMap,
        ClusterMonitor monitor) {

    Sites getSites() {
        return traffic.getSites();
    }

    /** Returns how long after the traffic a queued message may still arrive. */
    Duration getDeliveryTimeout() {
        return options.getTimeout().multipliedBy(3);
    }

    /** Creates a group with every site as a full replica, if the options ask for that. */
    void applyPlacement(String groupId, int homeSite) {
        if (options.usesAllFullReplicas) {
            List<String> siteNames = getSites().getNames();
            getSites()
                    .getBlockingClient(homeSite)
                    .setPlacement(groupId, siteNames.get(homeSite), siteNames, GroupSweeper.TIMEOUT)
                    .requireCommitted();
        }
    }

    /** Creates a group at its home with one row, and returns its commit. */
    CommitOutcome.Committed createGroup(String groupId, int homeSite, Key key, ByteString value) {
        applyPlacement(groupId, homeSite);
        ConditionalWrite write = new ConditionalWriteBuilder()
                .requireAbsent(key)
                .putValue(key, value)
                .build();
        CommitOutcome outcome =
                getSites().getBlockingClient(homeSite).commitConditionalWrite(groupId, write, GroupSweeper.TIMEOUT);
        if (outcome instanceof CommitOutcome.Refused refused
                && refused.error().getCode() == ErrorCode.CONDITION_FAILED) {
            throw createExistingGroupException(groupId);
        }
        return outcome.requireCommitted();
    }

    static RuntimeException createExistingGroupException(String groupId) {
        return new IllegalArgumentException(
                "Group " + groupId + " exists: use another --group-prefix, or --reuse-groups");
    }

    static RuntimeException createMissingGroupException(String groupId) {
        return new IllegalArgumentException("--reuse-groups: this workload has not loaded group " + groupId);
    }
}

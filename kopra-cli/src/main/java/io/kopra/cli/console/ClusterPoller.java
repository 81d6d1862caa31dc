package io.kopra.cli.console;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.GroupDescription;
import io.kopra.cli.admin.NodeStatuses;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.Json;
import io.kopra.client.AdminClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asks every node for its status once a second, however many pages are open. Thread-safe. */
final class ClusterPoller implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final AdminClient admin;
    private final StateBuilder stateBuilder;
    private final Thread thread =
            Thread.ofPlatform().name("kopra-console").daemon().unstarted(this::pollUntilClosed);

    // Sample times follow the monotonic clock, so that a step of the wall clock distorts no rate.
    private final long startTimeMs = System.currentTimeMillis();
    private final Stopwatch uptime = Stopwatch.createStarted();

    private volatile ShardMap shardMap;
    private volatile String stateJson = "";
    private volatile Duration stateUptime = Duration.ZERO;
    private volatile @Nullable CommandException failure;

    private ClusterPoller(AdminClient admin, String site, ShardMap shardMap) {
        this.stateBuilder = new StateBuilder(site);
        this.admin = admin;
        this.shardMap = shardMap;
    }

    /** Returns after the first poll, and throws its failure. */
    static ClusterPoller startPoller(AdminClient admin, String site, Duration timeout) throws InterruptedException {
        ClusterPoller poller = new ClusterPoller(admin, site, ShardMapReader.fetchShardMap(admin, timeout));
        poller.pollNodes();
        poller.thread.start();
        return poller;
    }

    /** Returns the latest {@link ConsoleState}, or throws the failure of the latest poll. */
    String getStateJson() {
        CommandException latestFailure = failure;
        if (latestFailure != null) {
            throw latestFailure;
        }
        return stateJson;
    }

    /** Returns the time since the nodes were asked for the latest state. */
    Duration getStateAge() {
        return uptime.elapsed().minus(stateUptime);
    }

    GroupDescription describeGroup(String groupId) {
        RequestValidator.validateGroupId(groupId);
        return GroupDescription.fetchDescription(
                admin,
                shardMap,
                DescribeReplicaRequest.newBuilder().setGroupId(groupId).build(),
                ClusterStatus.DEFAULT_NODE_TIMEOUT);
    }

    /** Waits for a running poll, which ends only while {@code admin} is open. */
    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void pollUntilClosed() {
        try {
            Duration delay = POLL_INTERVAL;
            while (!Thread.interrupted()) {
                Thread.sleep(delay);
                Stopwatch pollTime = Stopwatch.createStarted();
                try {
                    pollNodes();
                    failure = null;
                } catch (CommandException e) {
                    failure = e;
                }
                delay = POLL_INTERVAL.minus(pollTime.elapsed());
            }
        } catch (InterruptedException _) {
            // The poller is closed.
        }
    }

    private void pollNodes() throws InterruptedException {
        Duration pollUptime = uptime.elapsed();
        NodeStatuses statuses = NodeStatuses.fetchStatuses(admin, shardMap, ClusterStatus.DEFAULT_NODE_TIMEOUT);
        if (uptime.elapsed().minus(pollUptime).compareTo(POLL_INTERVAL) > 0
                && statuses.listAnswers().size() < statuses.results().size()) {
            // The answers are older than the timeouts, and may vouch for peers that have failed since.
            pollUptime = uptime.elapsed();
            statuses = statuses.refreshAnswers(admin, ClusterStatus.DEFAULT_NODE_TIMEOUT);
        }
        shardMap = statuses.shardMap();
        stateJson = Json.formatValue(stateBuilder.addStatuses(statuses, startTimeMs + pollUptime.toMillis()));
        stateUptime = pollUptime;
    }
}

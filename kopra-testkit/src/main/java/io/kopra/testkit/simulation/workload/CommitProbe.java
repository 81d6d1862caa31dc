package io.kopra.testkit.simulation.workload;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Reads at every site in the very instant in which a commit is acknowledged. A client needs a round trip for that, which
 * would hide a lease that ends a few milliseconds too late.
 */
final class CommitProbe implements ClusterObserver {
    private final SimulatedCluster cluster;
    private final ActionRegistry registry;
    private final SimulatedClient client;
    private final SeededRandom random;
    private final BooleanSupplier isEnabled;
    private final Map<String, Long> lastAcknowledgementNanos = new HashMap<>();

    CommitProbe(
            SimulatedCluster cluster,
            ActionRegistry registry,
            SimulatedClient client,
            SeededRandom random,
            BooleanSupplier isEnabled) {
        this.cluster = cluster;
        this.registry = registry;
        this.client = client;
        this.random = random;
        this.isEnabled = isEnabled;
    }

    /** The first commit after a gap is always probed, because it may have waited for a lease or a new leader. */
    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        if (!call.getRequest().hasCommit() || response.hasError() || !isEnabled.getAsBoolean()) {
            return;
        }
        String groupId = call.getRequest().getGroupId();
        long nowNanos = cluster.getScheduler().getNowNanos();
        Long previousNanos = lastAcknowledgementNanos.put(groupId, nowNanos);
        long leaseNanos = cluster.getSettings().getLeaseNanos();
        if ((previousNanos != null && nowNanos - previousNanos > leaseNanos / 2) || random.drawChance(0.1)) {
            for (int site : cluster.getSettings().topology().listSites()) {
                client.submitCopy(cluster.findVoter(groupId, site), createProbe(groupId), leaseNanos, _ -> {});
            }
        }
    }

    /** A write whose condition is false is answered as a current read too. */
    private Request createProbe(String groupId) {
        Request.Builder request = Request.newBuilder().setGroupId(groupId);
        if (random.drawChance(0.8)) {
            return request.setRead(Ledger.createRead(Consistency.CURRENT)).build();
        }
        Action action = registry.createAction(Ledger.COUNT_KEY, List.of(), List.of(), 0, 0);
        return request.setCommit(client.createCommit(action.id()).setConditionalWrite(action.encodeConditionalWrite()))
                .build();
    }
}

package io.kopra.testkit.simulation.cluster;

import io.kopra.core.clock.SenderClock;
import io.kopra.core.node.Node;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.runtime.Intervals;
import java.util.HashMap;
import java.util.Map;

/** A client's clock, which is as slow as the drift limit allows, and what each node has seen of it on one connection. */
public final class SimulatedConnection {
    private record Endpoint(Node node, SenderClock senderClock) {}

    private final SimulatedClock clientClock;
    private final Intervals intervals;
    private final Map<Machine, Endpoint> endpoints = new HashMap<>();

    public SimulatedConnection(SimulatedCluster cluster) {
        clientClock = new SimulatedClock(cluster.getScheduler());
        clientClock.setRate(1 - cluster.getSettings().timing().maxClockDrift());
        intervals = Intervals.fromTiming(cluster.getSettings().timing());
    }

    /** The request counts as sent when the node takes it, which is the latest possible time and so the strictest. */
    ClockEvidence recordRequest(Machine machine, Node node) {
        Endpoint endpoint = endpoints.get(machine);
        if (endpoint == null || !endpoint.node().equals(node)) {
            endpoint = new Endpoint(node, new SenderClock(machine.getHardware().clock, intervals));
            endpoints.put(machine, endpoint);
        }
        return endpoint.senderClock().recordMessage(clientClock.getMonotonicNanos());
    }
}

package io.kopra.testkit.simulation.cluster;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.ProcedureSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The procedures of one process. Every deployed version has the cluster's procedures, and takes time to load. */
final class SimulatedProcedures implements ProcedureSource {
    private final SimulatedCluster cluster;
    private final Machine machine;
    private final NodeProcess process;
    private final Map<Integer, Map<String, Procedure>> loadedVersions = new HashMap<>();
    private final Set<Integer> requestedNumbers = new HashSet<>();

    SimulatedProcedures(SimulatedCluster cluster, Machine machine, NodeProcess process) {
        this.cluster = cluster;
        this.machine = machine;
        this.process = process;
        loadVersion(0, machine.getProcedures());
    }

    @Override
    public @Nullable Map<String, Procedure> selectVersion(ProcedureVersion version) {
        int number = version.getNumber();
        if (number != 0 && requestedNumbers.add(number)) {
            Suspension loads = machine.getProcedureLoads();
            long leaseNanos = cluster.getSettings().getLeaseNanos();
            if (!loads.isSuspended() && cluster.getRandom().nextBoolean()) {
                // The command has loaded the version before it changed the map.
                loadVersion(number, cluster.getProcedures());
            } else {
                process.scheduleTask(
                        cluster.getRandom().drawLogUniform(leaseNanos / 100, 2 * leaseNanos),
                        loads,
                        () -> loadVersion(number, cluster.getProcedures()));
            }
        }
        return loadedVersions.get(number);
    }

    private void loadVersion(int number, Map<String, Procedure> procedures) {
        loadedVersions.put(
                number,
                Map.copyOf(Maps.transformValues(
                        procedures,
                        procedure -> procedure instanceof ControlledProcedure
                                ? procedure
                                : new ObservedProcedure(procedure, number, cluster.getObserver()))));
    }

    private record ObservedProcedure(Procedure delegate, int versionNumber, ClusterObserver observer)
            implements Procedure {
        @Override
        public String getName() {
            return delegate.getName();
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            observer.onProcedureExecuted(transaction.getGroupId(), transaction.getPosition(), argument, versionNumber);
            return delegate.execute(transaction, argument);
        }
    }
}

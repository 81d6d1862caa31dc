package io.kopra.testkit.simulation.fault;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.UpgradeFinalization;
import io.kopra.core.model.SupportedVersions;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.List;

/** An operator who upgrades nodes, rolls them back and finalizes in any order, also when the manual forbids it. */
final class UpgradeFaults {
    private final Fault fault;
    private final SupportedVersions oldBuild;
    private final SupportedVersions newBuild;
    private final double finalizationProbability;
    private boolean mayBeFinalized;

    private UpgradeFaults(Fault fault) {
        this.fault = fault;
        oldBuild = fault.cluster.getInitialBuild();
        newBuild = SupportedVersions.BUILD;
        finalizationProbability = fault.random.drawElement(List.of(0.0, 0.3, 0.3, 0.6));
    }

    /** The builds stay mixed after the fault, unless a finalization may take effect. */
    static void rollUpgrade(Fault fault) {
        UpgradeFaults upgrade = new UpgradeFaults(fault);
        fault.addUndoAction(() -> {
            if (upgrade.mayBeFinalized) {
                fault.cluster.getMachines().forEach(machine -> upgrade.installBuild(machine, upgrade.newBuild));
            }
        });
        upgrade.scheduleStep();
    }

    private void scheduleStep() {
        fault.scheduleAfter(fault.drawDurationNanos(0.1, 3), () -> {
            Violation.requireTrue(
                    mayBeFinalized || fault.cluster.getMachines().stream().noneMatch(Machine::isBuildRefused),
                    "cluster version",
                    "A node refuses the old build, although no finalization was requested");
            if (fault.random.drawChance(finalizationProbability)) {
                requestFinalization();
            } else if (fault.random.drawChance(0.25)) {
                installBuild(fault.random.drawElement(fault.cluster.getMachines()), oldBuild);
            } else {
                fault.drawVictims().forEach(machine -> installBuild(machine, newBuild));
            }
            scheduleStep();
        });
    }

    private void installBuild(Machine machine, SupportedVersions build) {
        if (!machine.getBuild().equals(build)) {
            fault.reportNotice("installs %s on %s".formatted(build, machine));
            machine.installBuild(build);
        }
    }

    /** Some members do not answer the command, and others may be rolled back before its request arrives. */
    private void requestFinalization() {
        UpgradeFinalization.Builder finalization =
                UpgradeFinalization.newBuilder().setClusterVersion(newBuild.highest());
        for (Machine machine : fault.cluster.getMachines()) {
            NodeStatus status = machine.getStatus();
            if (status != null
                    && status.getState() == NodeState.RUNNING
                    && (machine.getBuild().equals(newBuild) || fault.random.drawChance(0.3))) {
                finalization.putHighestVersions(status.getMemberId(), status.getHighestClusterVersion());
            }
        }
        Machine executor = fault.random.drawElement(fault.cluster.getMachines());
        fault.scheduleAfter(fault.drawDurationNanos(0.01, 1), () -> {
            mayBeFinalized = true;
            executor.changeMembership(
                    MembershipChange.newBuilder()
                            .setFinalizeUpgrade(finalization)
                            .build(),
                    error -> fault.reportNotice(error == null ? "is finalized" : "fails: " + error.getMessage()));
        });
    }
}

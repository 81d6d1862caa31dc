package io.kopra.testkit.simulation.fault;

import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;

/** Deployments of procedures, which nodes learn of and load at different times. */
final class DeploymentFaults {
    private DeploymentFaults() {}

    /** Deploys versions throughout the phase. Meanwhile some nodes, or all, load none for a while. */
    static void deployVersions(Fault fault) {
        fault.extendToEndOfPhase();
        Fault stall = fault.createPart();
        stall.damageVictims(machine -> machine.getProcedureLoads().addHold());
        stall.scheduleAfter(fault.drawDurationNanos(0.5, 15), stall::endFault);
        deployRepeatedly(fault);
    }

    private static void deployRepeatedly(Fault fault) {
        ProcedureState state = fault.cluster.getMembership().getLatestMap().getProcedures();
        ProcedureVersion version = ProcedureVersion.newBuilder()
                .addJarHashes("%064x".formatted(state.getRevision()))
                .build();
        fault.random
                .drawElement(fault.cluster.getMachines())
                .changeMembership(
                        MembershipChange.newBuilder()
                                .setSetProcedures(ProcedureVersions.addVersion(state, version))
                                .build(),
                        error -> fault.reportNotice(
                                error == null
                                        ? "has deployed revision " + (state.getRevision() + 1)
                                        : error.getMessage()));
        fault.scheduleAfter(fault.drawDurationNanos(0.3, 5), () -> deployRepeatedly(fault));
    }
}

package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.MembershipMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.HashSet;
import java.util.Set;

/** Moves and rebuilds whose steps last long enough for other faults to overlap them. */
final class MoveFaults {
    private MoveFaults() {}

    /** A rebuilt member votes without rows, or a learner stays one. */
    static void stallRows(Fault fault) {
        fault.extendToEndOfPhase();
        Fault stall = fault.createPart();
        stall.addRule(transmission -> transmission.dropMembershipMessages(MoveFaults::isRowRequest));
        stall.scheduleAfter(fault.drawDurationNanos(5, 15), stall::endFault);
        if (fault.random.nextBoolean()) {
            MembershipFaults.replaceNode(fault);
        } else {
            MembershipFaults.wipeDisks(fault);
        }
    }

    /** A learner misses the entries after its report, and so votes without rows. The disks of other sites are lost then. */
    static void failRowlessCutover(Fault fault) {
        fault.extendToEndOfPhase();
        Set<Machine> readyLearners = new HashSet<>();
        fault.addRule(transmission -> {
            if (transmission.listMembershipMessages().stream()
                    .anyMatch(message -> message.getMemberReport().getLearnedShardsCount() > 0)) {
                readyLearners.add(transmission.getSender());
            }
            if (readyLearners.contains(transmission.getSender())) {
                transmission.dropMembershipMessages(message ->
                        isRowRequest(message) || message.getCopyRequest().hasPullCommits());
            }
        });
        MembershipFaults.replaceNode(fault);
        wipeDisksOnceRetained(fault);
    }

    private static void wipeDisksOnceRetained(Fault fault) {
        fault.scheduleAfter(fault.drawDurationNanos(0.5, 3), () -> {
            if (fault.cluster.getMembership().getLatestMap().getShardsList().stream()
                    .anyMatch(shard -> shard.getRetainedMemberIdsCount() > 0)) {
                MembershipFaults.wipeDisks(fault);
            } else {
                wipeDisksOnceRetained(fault);
            }
        });
    }

    static boolean isRowRequest(MembershipMessage message) {
        return message.getCopyRequest().hasRowsGeneration();
    }
}

package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.List;

/** A rollback that no peer can detect, after which a node has the incarnation of an earlier process. */
final class RollbackFaults {
    private RollbackFaults() {}

    /**
     * Restarts a node whose frames reach no other site after its start-up check, and then restores its earlier disk. The
     * responses to its forwarded calls arrive when its next process has forwarded one.
     */
    static void repeatIncarnation(Fault fault) {
        Machine victim = fault.random.drawElement(fault.cluster.getMachines());
        fault.reportNotice("strikes " + victim);
        fault.extendToEndOfPhase();
        Runnable restart = victim.killProcess();
        MachineData.Backup backup = victim.getData().createBackup();
        List<Frame> lateResponses = new ArrayList<>();
        Fault unrecordedRun = fault.createPart();
        unrecordedRun.addRule(transmission -> {
            if (transmission.getSender().equals(victim)
                    && transmission.getReceiver().getSite() != victim.getSite()
                    && transmission.getFrame().getSenderRunId() != 0) {
                transmission.dropFrame();
            } else if (transmission.getReceiver().equals(victim)
                    && transmission.containsNodeMessage(NodeMessage.KindCase.FORWARDED_RESPONSE)
                    && !transmission.containsNodeMessage(NodeMessage.KindCase.FORWARDED_CALL)) {
                lateResponses.add(transmission.getFrame());
                transmission.dropFrame();
            }
        });
        restart.run();
        fault.scheduleAfter(fault.drawDurationNanos(0.5, 2), () -> {
            MembershipFaults.destroyData(fault, victim, data -> {
                data.restoreBackup(backup, fault.random.nextBoolean()).run();
                return () -> {};
            });
            unrecordedRun.endFault();
            fault.addRule(transmission -> {
                if (transmission.getSender().equals(victim)
                        && transmission.containsNodeMessage(NodeMessage.KindCase.FORWARDED_CALL)) {
                    lateResponses.forEach(frame -> fault.scheduleAfter(0, () -> victim.deliverFrame(frame)));
                    lateResponses.clear();
                }
            });
        });
    }
}

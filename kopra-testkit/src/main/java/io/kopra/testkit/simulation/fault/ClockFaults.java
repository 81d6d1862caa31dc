package io.kopra.testkit.simulation.fault;

import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;

/** Faults that take a clock beyond the permitted drift. In one run, they all strike the same machine. */
final class ClockFaults {
    private ClockFaults() {}

    /** The frames of the pause are mostly lost, so that the machine resumes with no news of what it has missed. */
    static void pauseWithClocks(Fault fault) {
        Machine machine = selectVictim(fault);
        fault.extendToEndOfPhase();
        long pauseNanos = fault.drawDurationNanos(0.5, 5);
        if (fault.random.drawChance(0.8)) {
            fault.addRule(LinkRule.isolateMachines(List.of(machine)));
        }
        Fault pause = fault.createPart();
        pause.addUndoAction(machine.getHardware().pauseWithClocks());
        pause.scheduleAfter(pauseNanos, pause::endFault);
        fault.scheduleAfter(pauseNanos + fault.drawDurationNanos(0.05, 1), fault::endFault);
    }

    /** Another machine is mostly cut off meanwhile, so that commits wait for its leases. */
    static void accelerateClock(Fault fault) {
        double factor = fault.random.drawElement(List.of(1.1, 2.0, 5.0, 20.0));
        fault.addUndoAction(selectVictim(fault).getHardware().clock.addRateFactor(factor));
        if (fault.random.drawChance(0.8)) {
            fault.addRule(LinkRule.isolateMachines(fault.random.drawElements(fault.cluster.getMachines(), 1)));
        }
    }

    /** The machine goes on running, and is mostly cut off after a while, with grants that its clock extends. */
    static void decelerateClock(Fault fault) {
        Machine machine = selectVictim(fault);
        double factor = fault.random.drawElement(List.of(0.05, 0.3, 0.6, 0.85));
        fault.addUndoAction(machine.getHardware().clock.addRateFactor(factor));
        if (fault.random.drawChance(0.8)) {
            fault.scheduleAfter(
                    fault.drawDurationNanos(0.01, 2), () -> fault.addRule(LinkRule.isolateMachines(List.of(machine))));
        }
    }

    private static Machine selectVictim(Fault fault) {
        List<Machine> machines = fault.cluster.getMachines();
        Machine victim = machines.stream()
                .filter(machine -> machine.getHardware().clock.hasHadFault())
                .findFirst()
                .orElseGet(() -> fault.random.drawElement(machines));
        fault.reportNotice("strikes " + victim);
        return victim;
    }
}

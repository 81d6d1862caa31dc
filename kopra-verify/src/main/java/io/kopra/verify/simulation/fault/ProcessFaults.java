package io.kopra.verify.simulation.fault;

import io.kopra.verify.simulation.cluster.Machine;
import java.time.Duration;

/** Faults of processes and their clocks. */
final class ProcessFaults {
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

    private ProcessFaults() {}

    static void crashProcesses(Fault fault) {
        fault.damageVictims(Machine::killProcess);
    }

    static void cutPower(Fault fault) {
        fault.damageVictims(Machine::cutPower);
    }

    static void cutAllPower(Fault fault) {
        fault.reportNotice("strikes");
        fault.cluster.getMachines().forEach(machine -> fault.addUndoAction(machine.cutPower()));
    }

    static void interruptRecovery(Fault fault) {
        for (Machine machine : fault.drawVictims()) {
            stopMachine(fault, machine).run();
            fault.interruptMachine(machine, () -> fault.addUndoAction(stopMachine(fault, machine)));
        }
    }

    static void crashInsideIteration(Fault fault) {
        for (Machine machine : fault.drawVictims()) {
            fault.interruptMachine(machine, () -> fault.addUndoAction(stopMachine(fault, machine)));
        }
    }

    static void crashAfterMessage(Fault fault) {
        fault.awaitSender(machine -> fault.addUndoAction(stopMachine(fault, machine)));
    }

    static void pauseProcesses(Fault fault) {
        fault.damageVictims(machine -> machine.getHardware().pause.addHold());
    }

    static void pauseInsideIteration(Fault fault) {
        for (Machine machine : fault.drawVictims()) {
            fault.interruptMachine(
                    machine,
                    () -> fault.addUndoAction(machine.getHardware().pause.addHold()));
        }
    }

    static void slowWorkers(Fault fault) {
        fault.damageVictims(machine -> machine.getHardware().slowWorkers.addDelay(fault.drawDurationNanos(0.05, 2)));
    }

    /** Sets each clock to one edge of the permitted drift, for the rest of the run. */
    static void driftClocks(Fault fault) {
        double maxDrift = fault.cluster.getSettings().timing().maxClockDrift();
        for (Machine machine : fault.cluster.getMachines()) {
            double rate = fault.random.nextBoolean() ? 1 + maxDrift : 1 - maxDrift;
            fault.reportNotice("sets the rate of %s to %s".formatted(machine, rate));
            machine.getHardware().clock.setRate(rate);
        }
    }

    static void stepWallClock(Fault fault) {
        long deltaMillis = fault.random.nextBoolean() ? YEAR_MILLIS : -YEAR_MILLIS;
        fault.damageVictims(machine -> {
            machine.getHardware().clock.stepWallClock(deltaMillis);
            return () -> machine.getHardware().clock.stepWallClock(-deltaMillis);
        });
    }

    private static Runnable stopMachine(Fault fault, Machine machine) {
        return fault.random.nextBoolean() ? machine.cutPower() : machine.killProcess();
    }
}

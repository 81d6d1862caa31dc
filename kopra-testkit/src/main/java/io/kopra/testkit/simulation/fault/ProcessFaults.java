package io.kopra.testkit.simulation.fault;

import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;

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

    /** A node that resigns never leads again, so one that is still resigning when the fault ends is restarted then. */
    static void stopAfterResignation(Fault fault) {
        for (Machine machine : fault.drawVictims()) {
            fault.addUndoAction(() -> machine.killProcess().run());
            machine.runOnNode(node -> node.resignLeadership(
                    () -> fault.scheduleAfter(0, () -> fault.addUndoAction(machine.killProcess()))));
        }
    }

    /** Restarts a leader whose last entries are only at the other voters. Half of the time, one of those syncs late. */
    static void cutLeaderPowerBeforeSync(Fault fault) {
        fault.awaitSender(ReplicaMessage.Kind.ACCEPT, leader -> {
            Fault unsyncedPeriod = fault.createPart();
            unsyncedPeriod.addUndoAction(leader.getHardware().hungSync.addHold());
            if (fault.random.nextBoolean()) {
                Machine voter = fault.random.drawElement(fault.cluster.getMachines());
                fault.addUndoAction(voter.getHardware().slowSync.addDelay(fault.drawDurationNanos(0.1, 1)));
            }
            fault.scheduleAfter(fault.drawDurationNanos(0.02, 0.3), () -> {
                leader.cutPower().run();
                unsyncedPeriod.endFault();
            });
        });
    }

    /** Again and again, lets a leader's entries reach only some voters, and then restarts it or cuts it off. */
    static void churnLeaders(Fault fault) {
        fault.extendToEndOfPhase();
        Fault round = fault.createPart();
        round.awaitSender(ReplicaMessage.Kind.ACCEPT, leader -> {
            List<Machine> machines = fault.cluster.getMachines();
            List<Machine> reached = fault.random.drawElements(machines, fault.random.nextInt(machines.size()));
            round.addRule(transmission -> {
                if (transmission.getSender().equals(leader) && !reached.contains(transmission.getReceiver())) {
                    transmission.dropGroupMessages(_ -> true);
                }
            });
            round.scheduleAfter(fault.drawDurationNanos(0.02, 0.5), () -> {
                if (fault.random.nextBoolean()) {
                    round.addUndoAction(stopMachine(fault, leader));
                } else {
                    round.addRule(LinkRule.isolateMachines(List.of(leader)));
                }
                round.scheduleAfter(fault.drawDurationNanos(0.05, 3), round::endFault);
                fault.scheduleAfter(fault.drawDurationNanos(0.5, 3), () -> churnLeaders(fault));
            });
        });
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

    /** Has many jobs finish in one iteration, as under load, so that a batch has the proposals of several groups. */
    static void finishJobsInBursts(Fault fault) {
        fault.extendToEndOfPhase();
        Fault wait = fault.createPart();
        fault.cluster
                .getMachines()
                .forEach(machine ->
                        wait.addUndoAction(machine.getHardware().hungWorkers.addHold()));
        fault.scheduleAfter(fault.drawDurationNanos(0.03, 0.3), () -> {
            Fault burst = fault.createPart();
            fault.cluster
                    .getMachines()
                    .forEach(machine ->
                            burst.addUndoAction(machine.getHardware().pause.addHold()));
            wait.endFault();
            fault.scheduleAfter(2 * fault.cluster.getSettings().latency().maxWorkerNanos(), () -> {
                burst.endFault();
                finishJobsInBursts(fault);
            });
        });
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

    static Runnable stopMachine(Fault fault, Machine machine) {
        return fault.random.nextBoolean() ? machine.cutPower() : machine.killProcess();
    }
}

package io.kopra.testkit.simulation.fault;

import io.kopra.api.proto.Mutation;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Faults that could make a timer fire early, twice or never. */
final class TimerFaults {
    private TimerFaults() {}

    /** Steps the wall clocks of a minority of the sites by about as much as timers wait. */
    static void skewWallClocks(Fault fault) {
        List<Integer> sites = fault.cluster.getSettings().topology().listSites();
        for (Machine machine : fault.cluster.getMachines(fault.random.drawElements(sites, sites.size() / 2))) {
            long deltaMillis = TimeUnit.NANOSECONDS.toMillis(fault.drawDurationNanos(0.05, 10))
                    * (fault.random.drawChance(0.7) ? 1 : -1);
            fault.reportNotice("steps %s by %d ms".formatted(machine, deltaMillis));
            machine.getHardware().clock.stepWallClock(deltaMillis);
            fault.addUndoAction(() -> machine.getHardware().clock.stepWallClock(-deltaMillis));
        }
    }

    /** Stops or isolates the next leader that proposes a change of timers, while the entry is undecided. */
    static void failTimerLeader(Fault fault) {
        fault.addRule(new LinkRule() {
            private boolean hasStruck;

            @Override
            public void applyRule(Transmission transmission) {
                if (hasStruck || !proposesTimerChange(transmission)) {
                    return;
                }
                hasStruck = true;
                Machine leader = transmission.getSender();
                fault.reportNotice("strikes " + leader);
                fault.scheduleAfter(fault.drawDurationNanos(0.0001, 0.1), () -> {
                    if (fault.random.nextBoolean()) {
                        fault.addUndoAction(ProcessFaults.stopMachine(fault, leader));
                    } else {
                        fault.addRule(LinkRule.isolateMachines(List.of(leader)));
                    }
                });
            }
        });
    }

    private static boolean proposesTimerChange(Transmission transmission) {
        return ReplicaMessage.decodeMessages(transmission.getFrame()).stream()
                .anyMatch(message -> message instanceof Accept accept
                        && accept.entries().stream().anyMatch(TimerFaults::changesTimers));
    }

    private static boolean changesTimers(Entry entry) {
        List<Mutation> mutations = StoredMessages.parseMessage(Effects.parser(), entry.getEffects())
                .getMutationsList();
        return mutations.stream().anyMatch(RowSpace::isTimerMutation);
    }
}

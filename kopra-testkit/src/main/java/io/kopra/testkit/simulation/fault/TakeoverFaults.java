package io.kopra.testkit.simulation.fault;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Route;
import io.kopra.core.proto.TermTable;
import io.kopra.core.replica.ShardTerms;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A second failure in the middle of a takeover or a hand-back. Faults at random times seldom hit that round trip. */
final class TakeoverFaults {
    private TakeoverFaults() {}

    /** Repeatedly fails a leader whose last entries some voters lack, and then the node that starts the next term. */
    static void interruptTakeovers(Fault fault) {
        fault.extendToEndOfPhase();
        Fault round = fault.createPart();
        Fault outage = round.createPart();
        List<Machine> machines = List.copyOf(fault.cluster.getMachines());
        Machine leader = fault.random.drawElement(machines);
        List<Machine> lagging = fault.random.drawElements(machines, machines.size() / 2);
        outage.addRule(transmission -> {
            if (transmission.getSender().equals(leader) && lagging.contains(transmission.getReceiver())) {
                transmission.dropGroupMessages(_ -> true);
            }
        });
        outage.scheduleAfter(fault.drawDurationNanos(0.02, 1), () -> {
            failMachine(outage, leader);
            long outageNanos = fault.drawDurationNanos(0.7, 3);
            round.scheduleAfter(outageNanos, outage::endFault);
            boolean strikesHandBack = fault.random.nextBoolean();
            round.scheduleAfter(
                    strikesHandBack ? outageNanos : 0,
                    () -> awaitNewTerm(round, holder -> failTermHolderOrVoter(round, holder)));
            fault.scheduleAfter(outageNanos + fault.drawDurationNanos(1, 4), () -> {
                round.endFault();
                fault.scheduleAfter(fault.drawDurationNanos(0.1, 3), () -> interruptTakeovers(fault));
            });
        });
    }

    /**
     * Lets lease requests bring a new term of their sender, as in a hand-back. Each such request arrives during a short
     * pause, so that one iteration handles it between the accepts before and after it, which its sender does not get.
     */
    static void batchTermsWithAccepts(Fault fault) {
        fault.extendToEndOfPhase();
        Set<Machine> pausedMachines = new HashSet<>();
        fault.addRule(transmission -> {
            Machine holder = transmission.getSender();
            Machine grantor = transmission.getReceiver();
            if (transmission.getFrame().getRoute() != Route.DIRECT
                    || !transmission.containsNodeMessage(NodeMessage.KindCase.LEASE_REQUEST)
                    || !pausedMachines.isEmpty()
                    || !fault.random.drawChance(0.2)) {
                return;
            }
            transmission.replaceFrame(addTerm(fault, transmission.getFrame(), holder.getSite()));
            long delayNanos = fault.drawDurationNanos(0.02, 0.15);
            transmission.delayFrame(delayNanos);
            pausedMachines.add(grantor);
            fault.scheduleAfter(0, () -> {
                Fault pause = fault.createPart();
                pause.addUndoAction(grantor.getHardware().pause.addHold());
                pause.addUndoAction(pausedMachines::clear);
                pause.addRule(LinkRule.cutLinks((_, receiver) -> receiver.equals(holder)));
                pause.scheduleAfter(
                        2 * delayNanos + fault.cluster.getSettings().latency().maxRoundTripNanos(), pause::endFault);
            });
        });
    }

    /** Raises the term of {@code site}'s own rounds in one shard, in the lease request of {@code frame}. */
    private static Frame addTerm(Fault fault, Frame frame, int site) {
        ShardMap shardMap = fault.cluster.getMembership().getLatestMap();
        int shard = fault.random.nextInt(shardMap.getShardsCount());
        Frame.Builder builder = frame.toBuilder();
        for (NodeMessage.Builder message : builder.getNodeMessagesBuilderList()) {
            if (message.hasLeaseRequest()) {
                TermTable.Builder terms = message.getLeaseRequestBuilder().getTermsBuilder();
                int term = Ballots.computeSiteTerm(site, site, ShardTerms.findTerm(terms.build(), shard, site) + 1);
                terms.addRangesBuilder()
                        .setFirstShard(shard)
                        .setShardCount(1)
                        .addAllTerms(Collections.nCopies(shardMap.getSitesCount(), 0))
                        .setTerms(site, term);
            }
        }
        return builder.build();
    }

    private static void failTermHolderOrVoter(Fault fault, Machine holder) {
        Machine victim = fault.random.nextBoolean() ? holder : fault.random.drawElement(fault.cluster.getMachines());
        MachineData.Backup backup = victim.getData().createBackup();
        Fault failure = fault.createPart();
        failure.scheduleAfter(fault.drawDurationNanos(0.002, 0.5), () -> {
            if (fault.random.drawChance(0.3)) {
                MembershipFaults.destroyData(failure, victim, data -> data.restoreBackup(backup, false));
            } else {
                failMachine(failure, victim);
            }
            failure.scheduleEnd();
        });
    }

    private static void failMachine(Fault fault, Machine machine) {
        int mode = fault.random.nextInt(4);
        fault.reportNotice("strikes %s in mode %d".formatted(machine, mode));
        switch (mode) {
            case 0 -> fault.addUndoAction(ProcessFaults.stopMachine(fault, machine));
            case 1 -> fault.addUndoAction(machine.getHardware().pause.addHold());
            case 2 -> fault.addRule(LinkRule.isolateMachines(List.of(machine)));
            default ->
                // The machine is suspected and hears of no term, but its entries and their votes still arrive.
                fault.addRule(transmission -> {
                    if (transmission.getSender().equals(machine)
                            || transmission.getReceiver().equals(machine)) {
                        List.of(NodeMessage.KindCase.values()).forEach(transmission::dropNodeMessages);
                    }
                });
        }
    }

    /** Passes the next machine that announces a term of its own to {@code action}. */
    private static void awaitNewTerm(Fault fault, Consumer<Machine> action) {
        Map<Machine, Long> initialCounts = new HashMap<>();
        fault.cluster.getMachines().forEach(machine -> initialCounts.put(machine, countStartedTerms(machine)));
        fault.addRule(new LinkRule() {
            private boolean hasFired;

            @Override
            public void applyRule(Transmission transmission) {
                Machine sender = transmission.getSender();
                if (!hasFired
                        && transmission.getFrame().getNodeMessagesList().stream()
                                .anyMatch(NodeMessage::hasLeaseRequest)
                        && countStartedTerms(sender) > initialCounts.getOrDefault(sender, 0L)) {
                    hasFired = true;
                    fault.scheduleAfter(0, () -> action.accept(sender));
                }
            }
        });
    }

    private static long countStartedTerms(Machine machine) {
        return machine.sumCounters().getOrDefault("started_terms", 0L);
    }
}

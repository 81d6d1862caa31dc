package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Messages;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Faults of the links between nodes. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void partitionNetwork(Fault fault) {
        fault.addRule(LinkRule.isolateMachines(fault.drawVictims()));
    }

    static void partitionOneWay(Fault fault) {
        List<Machine> side = fault.drawVictims();
        boolean losesOutbound = fault.random.nextBoolean();
        fault.reportNotice(losesOutbound ? "outbound" : "inbound");
        fault.addRule(LinkRule.cutLinks((sender, receiver) ->
                side.contains(sender) == losesOutbound && side.contains(receiver) != losesOutbound));
    }

    static void cutRandomLinks(Fault fault) {
        fault.addRule(LinkRule.cutLinks(drawLinks(fault)));
    }

    static void flapPartition(Fault fault) {
        LinkRule partition = fault.random.nextBoolean()
                ? LinkRule.isolateMachines(fault.drawVictims())
                : LinkRule.cutLinks(drawLinks(fault));
        long periodNanos = fault.drawDurationNanos(0.02, 1.5);
        fault.addRule(transmission -> {
            if (fault.cluster.getScheduler().getNowNanos() / periodNanos % 2 == 0) {
                partition.applyRule(transmission);
            }
        });
    }

    /** Cuts off a node in the middle of an exchange. It keeps its links to one other node half of the time. */
    static void partitionAfterMessage(Fault fault) {
        Machine other = fault.random.drawElement(fault.cluster.getMachines());
        boolean includesOther = fault.random.nextBoolean();
        fault.awaitSender(machine ->
                fault.addRule(LinkRule.isolateMachines(includesOther ? List.of(machine, other) : List.of(machine))));
    }

    static void loseFrames(Fault fault) {
        alterSomeFrames(fault, Transmission::dropFrame);
    }

    /** Loses some kinds of group messages while heartbeats and leases pass, so that no node is suspected. */
    static void loseMessageKinds(Fault fault) {
        List<Enum<?>> kinds =
                fault.random.drawElements(Messages.ALL_KINDS, fault.random.nextInt(3, Messages.ALL_KINDS.size()));
        BiPredicate<Machine, Machine> isAffected = drawLinks(fault);
        fault.reportNotice("loses " + kinds);
        fault.addRule(transmission -> {
            if (isAffected.test(transmission.getSender(), transmission.getReceiver())) {
                transmission.dropGroupMessages(message -> kinds.contains(Messages.classifyMessage(message)));
            }
        });
    }

    /** Loses some kinds of leases, clock probes, backlog pages or handshakes while group messages pass. */
    static void loseNodeMessageKinds(Fault fault) {
        List<NodeMessage.KindCase> kinds =
                fault.random.drawElements(List.of(NodeMessage.KindCase.values()), fault.random.nextInt(1, 5));
        fault.reportNotice("loses " + kinds);
        alterSomeFrames(fault, transmission -> kinds.forEach(transmission::dropNodeMessages));
    }

    static void duplicateFrames(Fault fault) {
        alterSomeFrames(fault, transmission -> {
            transmission.duplicateFrame();
            transmission.delayFrame(fault.drawDurationNanos(0.001, 4));
        });
    }

    static void replayMessages(Fault fault) {
        fault.extendToEndOfPhase();
        fault.addRule(new MessageReplay(fault));
    }

    static void reorderFrames(Fault fault) {
        long maxDelayNanos = 2 * fault.cluster.getSettings().latency().maxRoundTripNanos();
        alterSomeFrames(fault, transmission -> transmission.delayFrame(fault.random.nextLong(maxDelayNanos)));
    }

    static void delayFrames(Fault fault) {
        alterSomeFrames(fault, transmission -> transmission.delayFrame(fault.drawDurationNanos(0.2, 4)));
    }

    private static void alterSomeFrames(Fault fault, Consumer<Transmission> alteration) {
        double probability = fault.random.drawElement(List.of(0.05, 0.2, 0.5, 1.0));
        BiPredicate<Machine, Machine> isAffected = fault.random.nextBoolean() ? (_, _) -> true : drawLinks(fault);
        fault.reportNotice("with probability " + probability);
        fault.addRule(transmission -> {
            if (isAffected.test(transmission.getSender(), transmission.getReceiver())
                    && fault.random.drawChance(probability)) {
                alteration.accept(transmission);
            }
        });
    }

    /** Returns a random set of links between sites, which is symmetric half of the time. */
    private static BiPredicate<Machine, Machine> drawLinks(Fault fault) {
        int siteCount = fault.cluster.getSettings().topology().getSiteCount();
        double probability = fault.random.drawElement(List.of(0.15, 0.3, 0.6));
        boolean isSymmetric = fault.random.nextBoolean();
        boolean[][] isIncluded = new boolean[siteCount][siteCount];
        StringJoiner description = new StringJoiner(" ", "on links ", "");
        for (int from = 0; from < siteCount; from++) {
            for (int to = 0; to < siteCount; to++) {
                isIncluded[from][to] =
                        (isSymmetric && to < from) ? isIncluded[to][from] : fault.random.drawChance(probability);
                if (isIncluded[from][to]) {
                    description.add(ClusterSettings.Topology.formatSiteName(from) + ">"
                            + ClusterSettings.Topology.formatSiteName(to));
                }
            }
        }
        fault.reportNotice(description);
        return (sender, receiver) -> isIncluded[sender.getSite()][receiver.getSite()];
    }
}

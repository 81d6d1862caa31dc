package io.kopra.testkit.simulation.fault;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Load and distances that make nodes hand shards to each other, also while other faults strike. */
final class LoadFaults {
    private static final long BACKLOG_NANOS = Duration.ofMillis(200).toNanos();

    private LoadFaults() {}

    /** Overloads one set of machines after another, so that each sheds blocks and takes them back. */
    static void overloadMachines(Fault fault) {
        fault.extendToEndOfPhase();
        Fault overload = fault.createPart();
        delayRequests(overload, overload.drawVictims());
        if (fault.random.nextBoolean()) {
            overload.damageVictims(
                    machine -> machine.getHardware().slowLoop.addDelay(fault.drawDurationNanos(0.05, 1)));
        }
        fault.scheduleAfter(fault.drawDurationNanos(1, 6), () -> {
            overload.endFault();
            overloadMachines(fault);
        });
    }

    private static void delayRequests(Fault fault, List<Machine> machines) {
        machines.forEach(machine -> machine.runOnNode(node -> node.recordRequestDelay(BACKLOG_NANOS)));
        fault.scheduleAfter(fault.cluster.getSettings().getLeaseNanos() / 20, () -> delayRequests(fault, machines));
    }

    /**
     * Replaces the victims' load reports and distances with random ones, which differ for each receiver and change after each
     * period. The receivers then disagree on who sheds, who has capacity and who is nearest.
     */
    static void falsifyReports(Fault fault) {
        List<Machine> victims = fault.drawVictims();
        long periodNanos = fault.drawDurationNanos(0.1, 4);
        long seed = fault.random.nextLong();
        boolean falsifiesDistances = fault.random.nextBoolean();
        int shardCount = fault.cluster.getMembership().getLatestMap().getShardsCount();
        if (fault.random.nextBoolean()) {
            fault.extendToEndOfPhase();
        }
        fault.addRule(transmission -> {
            if (!victims.contains(transmission.getSender())
                    || !transmission.containsNodeMessage(NodeMessage.KindCase.LOAD_REPORT)) {
                return;
            }
            Frame.Builder frame = transmission.getFrame().toBuilder();
            long periodIndex = fault.cluster.getScheduler().getNowNanos() / periodNanos;
            SplittableRandom random = new SplittableRandom(seed + periodIndex * 1000 + frame.getReceiverMemberId());
            for (NodeMessage.Builder message : frame.getNodeMessagesBuilderList()) {
                if (message.hasLoadReport()) {
                    message.setLoadReport(drawReport(random, shardCount));
                } else if (message.hasHeartbeat() && falsifiesDistances) {
                    for (int site = 0; site < message.getHeartbeat().getDistanceMicrosCount(); site++) {
                        message.getHeartbeatBuilder().setDistanceMicros(site, random.nextInt(100_000));
                    }
                }
            }
            transmission.replaceFrame(frame.build());
        });
    }

    private static LoadReport.Builder drawReport(SplittableRandom random, int shardCount) {
        LoadReport.Builder report = LoadReport.newBuilder()
                .setLateTickCount(random.nextInt(26))
                .setHasLateFrames(random.nextBoolean())
                .setLoopCpuPercent(random.nextInt(101))
                .setRequestsPerSecond(random.nextInt(2_000))
                .setIsSaturated(random.nextBoolean())
                .setIsOverloaded(random.nextBoolean());
        if (random.nextBoolean()) {
            int firstShard = random.nextBoolean() ? 0 : random.nextInt(shardCount);
            report.addShedShardBounds(firstShard).addShedShardBounds(random.nextInt(firstShard, shardCount) + 1);
        }
        return report;
    }
}

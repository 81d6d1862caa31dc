package io.kopra.testkit.simulation;

import io.kopra.api.Shards;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Route;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.NoticeExpander;
import io.kopra.testkit.simulation.cluster.Scheduler;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Prints the faults of a run, and everything about one group and its shard's record. The group id {@code *} adds all other traffic. */
final class Trace implements ClusterObserver {
    private static final String ALL_TRAFFIC = "*";
    private static final Pattern BALLOT =
            Pattern.compile("\\{ round: (\\d+) (?:site: (\\d) )?member_id: \\d+ incarnation: (\\d+) }");
    private static final Pattern LONG_STRING = Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"");
    private static final int MAX_STRING_LENGTH = 120;

    private final Scheduler scheduler;
    private final NoticeExpander expander;
    private final String groupId;
    private final Consumer<String> onLine;

    Trace(SimulatedCluster cluster, String groupId, Consumer<String> onLine) {
        this.scheduler = cluster.getScheduler();
        this.expander = cluster.getNetwork().getExpander();
        this.groupId = groupId;
        this.onLine = onLine;
    }

    /** Returns one line, with each ballot as round.site.incarnation, and without binary or long strings. */
    static String formatMessage(Object message) {
        String text = message.toString().replaceAll("\\s+", " ").strip();
        text = LONG_STRING
                .matcher(text)
                .replaceAll(match -> match.group().length() > MAX_STRING_LENGTH
                                || match.group().contains("\\")
                        ? "..."
                        : "$0");
        return BALLOT.matcher(text)
                .replaceAll(match -> "%s.%s.%s"
                        .formatted(
                                match.group(1),
                                ClusterSettings.Topology.formatSiteName(
                                        match.group(2) == null ? 0 : Integer.parseInt(match.group(2))),
                                match.group(3)));
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        printFrame("%s sends to %s".formatted(sender, receiver), frame);
    }

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        printFrame(
                "%s receives from %s"
                        .formatted(receiver, frame.getSenderAddress().replaceFirst(":.*", "")),
                frame);
    }

    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        for (ShardMap shardMap : MembershipHistory.listSavedMaps(records)) {
            Shard shard = shardMap.getShards(Shards.computeShard(groupId, shardMap.getShardsCount()));
            onNotice("%s saves map %d: %s".formatted(machine, shardMap.getVersion(), formatMessage(shard)));
        }
        for (GroupRecord record : RecordCodec.readRecords(records)) {
            printMessage(record.getGroupId(), "%s syncs batch %d".formatted(machine, sequence), record);
        }
        if (records.getDroppedShardsCount() > 0) {
            onNotice("%s drops shards %s".formatted(machine, records.getDroppedShardsList()));
        }
    }

    @Override
    public void onCallSubmitted(Machine machine, Call call) {
        printMessage(call.getRequest().getGroupId(), machine + " is called", call.getRequest());
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        printMessage(
                call.getRequest().getGroupId(),
                machine + " answers",
                response.toBuilder().clearResults());
    }

    @Override
    public void onProcessStopped(Machine machine) {
        onNotice(machine + " stops");
    }

    @Override
    public void onNotice(String description) {
        onLine.accept(String.format(Locale.ROOT, "%10.6f %s", scheduler.getNowNanos() / 1e9, description));
    }

    private void printFrame(String event, Frame frame) {
        String routedEvent = frame.getRoute() == Route.DIRECT ? event : event + " " + frame.getRoute();
        expander.listMessages(frame).forEach(message -> printMessage(message.groupId(), routedEvent, message));
        for (NodeMessage message : frame.getNodeMessagesList()) {
            boolean listsGroup = message.getLeaseReply().getChanges().getChangesList().stream()
                    .anyMatch(change -> change.getGroupId().equals(groupId));
            printMessage(
                    listsGroup
                            ? groupId
                            : message.getForwardedCall().getCall().getRequest().getGroupId(),
                    routedEvent,
                    message);
        }
    }

    private void printMessage(String messageGroupId, String event, Object message) {
        if (groupId.equals(messageGroupId) || groupId.equals(ALL_TRAFFIC)) {
            onNotice(event + ": " + formatMessage(message));
        }
    }
}

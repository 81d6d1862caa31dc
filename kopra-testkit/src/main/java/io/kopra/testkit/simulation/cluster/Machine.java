package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.Procedure;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.node.Node;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.read.SimpleRead;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's host. Like a service manager, it restarts the node's process whenever no fault keeps it down. */
public final class Machine {
    private final SimulatedCluster cluster;
    private final String name;
    private final int site;
    private final Hardware hardware;
    private final MachineData data;
    private final Suspension downtime = new Suspension();
    private final Suspension procedureLoads = new Suspension();
    private final Map<String, Long> endedProcessCounters = new TreeMap<>();
    private @Nullable NodeProcess process;

    private boolean repeatsReads;
    private boolean isForced;
    private @Nullable Runnable interruption;
    private int stepsUntilInterruption;
    private boolean hasProcedures = true;
    private @Nullable Timing timing;
    private SupportedVersions build;

    /** Ends the downtime of a node that has refused the cluster's version. */
    private @Nullable Runnable releaseRefusedBuild;

    Machine(SimulatedCluster cluster, String name, int site) {
        this.cluster = cluster;
        this.name = name;
        this.site = site;
        this.build = cluster.getInitialBuild();
        this.hardware = new Hardware(cluster.getScheduler(), cluster.getRandom(), this::countStep);
        this.data = new MachineData(cluster, this);
    }

    static String formatAddress(String name) {
        return name + ":1";
    }

    public String getName() {
        return name;
    }

    public int getSite() {
        return site;
    }

    /** Sets whether the processes that start from now on load the cluster's procedures. */
    public void setHasProcedures(boolean hasProcedures) {
        this.hasProcedures = hasProcedures;
    }

    /** Sets the timing of the processes that start from now on. */
    public void setTiming(Timing timing) {
        this.timing = timing;
    }

    public SupportedVersions getBuild() {
        return build;
    }

    /** Restarts the node with {@code newBuild}. */
    public void installBuild(SupportedVersions newBuild) {
        killProcess().run();
        build = newBuild;
        if (releaseRefusedBuild != null) {
            releaseRefusedBuild.run();
            releaseRefusedBuild = null;
        }
    }

    /** Returns whether the node has stopped because of its build, and waits for {@link #installBuild}. */
    public boolean isBuildRefused() {
        return releaseRefusedBuild != null;
    }

    void handleUnsupportedVersion(String reason) {
        cluster.getObserver().onNotice("%s stops: %s".formatted(name, reason));
        releaseRefusedBuild = killProcess();
    }

    Timing getTiming() {
        return timing == null ? cluster.getSettings().timing() : timing;
    }

    Map<String, Procedure> getProcedures() {
        return hasProcedures ? cluster.getProcedures() : Map.of();
    }

    /** While suspended, the machine's process loads no deployed version of the procedures. */
    public Suspension getProcedureLoads() {
        return procedureLoads;
    }

    public boolean isRunning() {
        return process != null;
    }

    public Hardware getHardware() {
        return hardware;
    }

    public MachineData getData() {
        return data;
    }

    /** Returns whether the node has verified its disk in its latest incarnation, and the machine has not rebooted since. */
    public boolean hasSyncWatermark() {
        return hardware.watermark.getRunId() != 0 && hardware.watermark.getRunId() == data.getRunId();
    }

    boolean isForcedToStart() {
        return isForced && !hasSyncWatermark();
    }

    /** Returns the name, site and address by which an operator adds this machine. */
    public Member createMember() {
        return Member.newBuilder()
                .setNodeName(name)
                .setSite(site)
                .setAddress(formatAddress(name))
                .build();
    }

    /** Submits an operator's change. {@code onFinished} receives null or the error, unless the node is down or stops. */
    public void changeMembership(MembershipChange change, Consumer<@Nullable RequestError> onFinished) {
        runOnNode(node -> {
            isForced |= change.getForceStart();
            cluster.getLossTracker().recordCommand(this, change);
            try {
                node.changeMembership(change, onFinished);
            } catch (KopraException refusal) {
                onFinished.accept(refusal.getError());
            }
        });
    }

    /** Kills the process, and keeps it down until the returned action runs. The store loses unflushed writes. */
    public Runnable killProcess() {
        Runnable release = downtime.addHold();
        if (process != null) {
            process.readCounters().forEach((counter, count) -> endedProcessCounters.merge(counter, count, Long::sum));
            // The next recovery may still find the records of an unfinished forced start.
            isForced = isForcedToStart();
            data.recordVerification();
            process.stopTasks();
            process = null;
            hardware.store.discardUnflushedWrites(cluster.getRandom());
            cluster.getObserver().onProcessStopped(this);
            downtime.runWhenResumed(() -> cluster.getScheduler().scheduleAfter(0, this::startProcess));
        }
        return release;
    }

    /** Like {@link #killProcess}, and also erases the sync watermark and damages what the WAL has not synced. */
    public Runnable cutPower() {
        Runnable release = killProcess();
        hardware.disk.losePower();
        hardware.watermark = new HeapSyncWatermark();
        return release;
    }

    /**
     * Runs {@code action} after {@code stepCount} more events or disk operations, so that it can strike inside an
     * iteration, a segment rotation or a recovery. It replaces an earlier action that has not run.
     */
    public void interruptAfterSteps(int stepCount, Runnable action) {
        stepsUntilInterruption = stepCount;
        interruption = action;
    }

    /** Passes the node to {@code action} on its event loop, and returns true; or returns false if it is down. */
    public boolean runOnNode(Consumer<Node> action) {
        if (process != null) {
            process.postNodeEvent(action);
        }
        return process != null;
    }

    /** Submits {@code call}, and returns false if the node is down. A node that stops never responds. */
    public boolean submitCall(Call call, Consumer<Response> onResponse) {
        return runOnNode(node -> executeCall(node, call, onResponse));
    }

    /** Like {@link #submitCall(Call, Consumer)}, with a timestamp from the client of {@code connection}. */
    public boolean submitCall(Call.Builder call, SimulatedConnection connection, Consumer<Response> onResponse) {
        return runOnNode(node -> executeCall(
                node,
                call.setClockEvidence(connection.recordRequest(this, node)).build(),
                onResponse));
    }

    /** Has every other read repeated in its batch, which is then large enough to run on a worker. */
    public void enableReadBatches() {
        repeatsReads = true;
    }

    private void executeCall(Node node, Call call, Consumer<Response> onResponse) {
        cluster.getObserver().onCallSubmitted(this, call);
        Consumer<Response> receiver = response -> {
            cluster.getObserver().onCallAnswered(this, call, response);
            onResponse.accept(response);
        };
        byte[] request = call.getRequest().toByteArray();
        SimpleRead read = SimpleRead.tryDecodeRequest(request, 0, request.length);
        if (read == null) {
            node.prefetchCalls(List.of(call));
            node.submitCall(call, receiver);
            return;
        }
        List<SimpleRead> batch = Collections.nCopies(repeatsReads && read.getRequestId() % 2 == 0 ? 8 : 1, read);
        node.serveSimpleReads(call, batch, (_, responses) -> {
            ByteString response = responses.getLast();
            if (response == null) {
                node.submitCall(call, receiver);
            } else {
                receiver.accept(StoredMessages.parseMessage(Response.parser(), response));
            }
        });
    }

    /** Returns the node's status without waking it, or null if it is down. */
    public @Nullable NodeStatus getStatus() {
        return process == null ? null : process.getStatus();
    }

    /** Returns the node's map, or null if it is down or empty. */
    public @Nullable ShardMap getShardMap() {
        return process == null ? null : process.getShardMap();
    }

    /** Returns the node's counters, summed over its processes. */
    public Map<String, Long> sumCounters() {
        Map<String, Long> counters = new TreeMap<>(endedProcessCounters);
        if (process != null) {
            process.readCounters().forEach((counter, count) -> counters.merge(counter, count, Long::sum));
        }
        return counters;
    }

    @Override
    public String toString() {
        return name;
    }

    void startProcess() {
        downtime.runWhenResumed(() -> {
            cluster.getObserver().onNotice(name + " starts");
            hardware.clock.drawOrigin(cluster.getRandom());

            process = new NodeProcess(cluster, this);
            process.recoverNode();
        });
    }

    /** Stops the process after a failed disk operation, and restarts it after a while. */
    void handleDiskFailure(IOException failure) {
        cluster.getObserver().onNotice("%s fails: %s".formatted(name, failure.getMessage()));
        long delayNanos = cluster.getRandom()
                .drawLogUniform(1_000_000, cluster.getSettings().getLeaseNanos());
        cluster.getScheduler().scheduleAfter(delayNanos, killProcess());
    }

    /** Passes {@code frame} to the node now, if it is up. */
    public void deliverFrame(Frame frame) {
        runOnNode(node -> {
            cluster.getObserver().onFrameDelivered(this, frame);
            data.recordDeliveredFrame(frame);
            node.receiveFrame(frame);
        });
    }

    /** Runs a due interruption. If it kills the process, unwinds the process's stack. */
    void countStep() {
        if (interruption != null && --stepsUntilInterruption < 0) {
            Runnable action = interruption;
            interruption = null;
            action.run();
            if (process == null) {
                throw new NodeProcess.Killed();
            }
        }
    }
}

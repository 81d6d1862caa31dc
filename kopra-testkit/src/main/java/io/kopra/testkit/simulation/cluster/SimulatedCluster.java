package io.kopra.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.kopra.api.Procedure;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.proto.Frame;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The machines of one run, and what they share. */
public final class SimulatedCluster {
    private static final int START_TIMEOUT_LEASES = 10;

    private final ClusterSettings settings;
    private final SupportedVersions initialBuild;
    private final SeededRandom random;
    private final Scheduler scheduler = new Scheduler();
    private final ObserverList observers = new ObserverList();
    private final SimulatedNetwork network;
    private final ShardMap initialShardMap;
    private final Map<String, Machine> machinesByAddress = new LinkedHashMap<>();
    private final Map<String, Procedure> procedures = new TreeMap<>();
    private final MembershipHistory membership;
    private final LossTracker lossTracker = new LossTracker(this);
    private final Set<Machine> retiringMachines = new HashSet<>();
    private long jobDelayNanos;
    private boolean countsTails;

    public SimulatedCluster(ClusterSettings settings, SeededRandom random) {
        this(settings, random, SupportedVersions.BUILD);
    }

    /** Each machine starts with {@code initialBuild}, whose highest version the cluster gets. */
    public SimulatedCluster(ClusterSettings settings, SeededRandom random, SupportedVersions initialBuild) {
        this.initialBuild = initialBuild;
        this.settings = settings;
        this.random = random;
        this.network = new SimulatedNetwork(settings, scheduler, random.splitRandom(), observers);
        this.initialShardMap = settings.topology().createShardMap().toBuilder()
                .setClusterVersion(initialBuild.highest())
                .build();
        this.membership = new MembershipHistory(initialShardMap, lossTracker::recordLatestMap);
        for (Member member : initialShardMap.getMembersList()) {
            machinesByAddress.put(member.getAddress(), new Machine(this, member.getNodeName(), member.getSite()));
        }
    }

    /** Installs {@code procedure} on the nodes that start from now on. */
    public void addProcedure(Procedure procedure) {
        procedures.put(procedure.getName(), procedure);
    }

    public void addObserver(ClusterObserver observer) {
        observers.addObserver(observer);
    }

    /** Starts the nodes, which stay empty. */
    public void startProcesses() {
        getMachines().forEach(Machine::startProcess);
    }

    /** Starts the nodes and, as {@code kopra init} does, offers the shard map to empty ones until all are running. */
    public void startNodes() {
        startProcesses();
        long intervalNanos = settings.getLeaseNanos() / 10;
        for (int i = 0; i < START_TIMEOUT_LEASES * 10; i++) {
            for (Machine machine : getMachines()) {
                machine.runOnNode(node -> {
                    if (node.getShardMap() == null) {
                        node.initializeNode(initialShardMap, () -> {});
                    }
                });
            }
            scheduler.runFor(intervalNanos);
            if (getMachines().stream()
                    .map(Machine::getStatus)
                    .allMatch(status -> status != null && status.getState() == NodeState.RUNNING)) {
                return;
            }
        }
        throw new Violation(
                "start", "Not every node is running after %d lease durations".formatted(START_TIMEOUT_LEASES));
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    /** Returns whether a fault or a command has permitted a loss of maps, or a loss in the shard of {@code groupId}. */
    public boolean hasPermittedLoss(String groupId) {
        return membership.hasPermittedMapLoss()
                || lossTracker.hasPermittedLoss(Shards.computeShard(groupId, initialShardMap.getShardsCount()));
    }

    /** Returns whether a shard that {@code machine} stores has an old disk or a wiped majority. */
    public boolean hasLostDisksInShardsOf(Machine machine) {
        MachineData data = machine.getData();
        return IntStream.range(0, data.getShardMap().getShardsCount()).anyMatch(shard -> {
            Shard record = data.getShardMap().getShards(shard);
            return ShardRecords.isStoredBy(record, machine.getSite(), data.getMemberId())
                    && (lossTracker.hasRolledBackSource(record) || membership.hasWipedMajority(record));
        });
    }

    /** Sets whether the checks also require the commits that a fault has left only in tails, which any election may overwrite. */
    public void setCountsTails(boolean countsTails) {
        this.countsTails = countsTails;
    }

    public boolean countsTails() {
        return countsTails;
    }

    /**
     * Returns whether the checks require the commits on a disk that its node sets aside, in the copy of a member that is no source, and in
     * a log whose stable rows are lost. Nodes save those only from cluster version 3.
     */
    public boolean countsAllDisks() {
        return initialBuild.highest() >= ClusterVersions.RELEASE_0_7;
    }

    public SupportedVersions getInitialBuild() {
        return initialBuild;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public ClusterObserver getObserver() {
        return observers;
    }

    public List<Machine> getMachines() {
        return List.copyOf(machinesByAddress.values());
    }

    public List<Machine> getMachines(List<Integer> sites) {
        return machinesByAddress.values().stream()
                .filter(machine -> sites.contains(machine.getSite()))
                .toList();
    }

    public Machine getMachine(Member member) {
        return requireNonNull(machinesByAddress.get(member.getAddress()));
    }

    /** Starts an empty machine that is in no shard map. */
    public Machine addMachine(int site) {
        String name = ClusterSettings.Topology.formatSiteName(site)
                + (getMachines(List.of(site)).size() + 1);
        Machine machine = new Machine(this, name, site);
        machinesByAddress.put(Machine.formatAddress(name), machine);
        machine.startProcess();
        return machine;
    }

    /** Notes that an operator may remove the machine from the cluster, after which it rightly sets its data aside. */
    public void markRetiring(Machine machine) {
        retiringMachines.add(machine);
    }

    boolean isRetiring(Machine machine) {
        return retiringMachines.contains(machine);
    }

    /** Returns whether the member's process has been forced to start, and has not yet verified its disk. */
    public boolean isForcedToStart(int memberId) {
        return getMachines().stream()
                .anyMatch(machine -> machine.getData().getMemberId() == memberId && machine.isForcedToStart());
    }

    public MembershipHistory getMembership() {
        return membership;
    }

    /** Returns the machine that stores {@code groupId} in {@code site}, according to the latest map. */
    public Machine findVoter(String groupId, int site) {
        ShardMap shardMap = membership.getLatestMap();
        Shard shard = shardMap.getShards(Shards.computeShard(groupId, shardMap.getShardsCount()));
        return getMachine(requireNonNull(ShardRecords.findMemberById(shardMap, shard.getMemberIds(site))));
    }

    /** Makes the worker job that is running, such as a procedure, take {@code delayNanos} longer. */
    public void delayRunningJob(long delayNanos) {
        jobDelayNanos += delayNanos;
    }

    long takeJobDelayNanos() {
        long delayNanos = jobDelayNanos;
        jobDelayNanos = 0;
        return delayNanos;
    }

    LossTracker getLossTracker() {
        return lossTracker;
    }

    SeededRandom getRandom() {
        return random;
    }

    Map<String, Procedure> getProcedures() {
        return procedures;
    }

    void sendFrame(Machine sender, String address, Lane lane, Frame frame) {
        if (frame.hasShardMap()) {
            membership.recordAttachedMap(frame);
        }
        network.sendFrame(sender, requireNonNull(machinesByAddress.get(address), address), lane, frame);
    }
}

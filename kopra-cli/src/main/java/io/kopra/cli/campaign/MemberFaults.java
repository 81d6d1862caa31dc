package io.kopra.cli.campaign;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Lost disks and membership changes. One runs at a time, beside the transient faults, until the cluster has repaired it;
 * so no shard loses the data of more than a minority of its voters.
 */
final class MemberFaults {
    private static final int MAX_ROLLBACK_MILLIS = 8_000;

    private static final int MAX_GAP_MILLIS = 10_000;

    /** A membership change takes several times as long as the others. */
    private static final List<FaultKind> KINDS = List.of(
            FaultKind.WIPE_DISK,
            FaultKind.WIPE_DISK,
            FaultKind.ROLL_BACK_DISK,
            FaultKind.ROLL_BACK_DISK,
            FaultKind.DAMAGE_LAST_FRAME,
            FaultKind.DAMAGE_LAST_FRAME,
            FaultKind.MEMBERSHIP_CHANGE);

    private final FaultyCluster cluster;
    private final FaultLog log;
    private final MemberTracker members;
    private final String resizedSite;
    private boolean hasAddedNode;

    MemberFaults(FaultyCluster cluster, FaultLog log, MemberTracker members, String resizedSite) {
        this.cluster = cluster;
        this.log = log;
        this.members = members;
        this.resizedSite = resizedSite;
    }

    /** Returns when the faults end. Half of the membership changes lose a disk of another site while shards move. */
    void injectFaults(RandomGenerator random) throws IOException, InterruptedException {
        Deque<FaultKind> kinds = new ArrayDeque<>();
        while (log.sleepUnlessEnded(Duration.ofMillis(random.nextInt(MAX_GAP_MILLIS)))) {
            if (kinds.isEmpty()) {
                kinds.addAll(TransientFaults.shuffleCopy(KINDS, random));
            }
            View view = members.awaitView(members::isSettled);
            if (view == null) {
                return;
            }
            FaultKind kind = kinds.removeFirst();
            if (kind == FaultKind.WIPE_DISK) {
                wipeDisks(
                        view,
                        drawMembers(view, random),
                        1 + random.nextInt(cluster.getSites().size() / 2),
                        random);
            } else if (kind == FaultKind.ROLL_BACK_DISK) {
                rollBackDisk(view, random);
            } else if (kind == FaultKind.DAMAGE_LAST_FRAME) {
                damageLastFrame(view, random);
            } else {
                changeMembership(view, random);
                if (random.nextBoolean() && log.sleepUnlessEnded(Duration.ofMillis(random.nextInt(MAX_GAP_MILLIS)))) {
                    wipeDisks(
                            view,
                            drawMembers(view, random).stream()
                                    .filter(node -> !node.site().equals(resizedSite))
                                    .toList(),
                            1,
                            random);
                }
            }
            if (members.awaitView(members::isSettled) != null) {
                log.reportProgress("every shard is at its voters");
            }
        }
    }

    private void wipeDisks(View view, List<LocalNode> candidates, int maxCount, RandomGenerator random)
            throws IOException, InterruptedException {
        List<LocalNode> nodes = cluster.claimNodes(candidates, maxCount);
        if (nodes.isEmpty()) {
            return;
        }
        cluster.stopNodes(nodes, false);
        for (LocalNode node : nodes) {
            members.expectRemoval(getMember(view, node));
            deleteDirectory(getDataDirectory(node));
        }
        log.recordFault(FaultKind.WIPE_DISK, FaultyCluster.getNames(nodes));
        log.holdFault(random);
        cluster.startNodes(nodes, false);
    }

    private void damageLastFrame(View view, RandomGenerator random) throws IOException, InterruptedException {
        List<LocalNode> nodes = cluster.claimNodes(drawMembers(view, random), 1);
        if (!nodes.isEmpty()) {
            cluster.stopNodes(nodes, false);
            WalDamage.damageLastFrame(getDataDirectory(nodes.getFirst()));
            restartDamagedNode(FaultKind.DAMAGE_LAST_FRAME, view, nodes.getFirst(), random);
        }
    }

    private void restartDamagedNode(FaultKind kind, View view, LocalNode node, RandomGenerator random)
            throws IOException, InterruptedException {
        members.allowRemoval(getMember(view, node));
        boolean isReboot = random.nextBoolean();
        if (isReboot) {
            cluster.deleteSyncWatermarks(List.of(node));
        }
        log.recordFault(kind, node.name() + (isReboot ? ", with a reboot" : ""));
        cluster.startNodes(List.of(node), false);
    }

    /** Restores the copy at a random time, whichever peers have seen past it or can be reached. */
    private void rollBackDisk(View view, RandomGenerator random) throws IOException, InterruptedException {
        List<LocalNode> nodes = cluster.claimNodes(drawMembers(view, random), 1);
        if (nodes.isEmpty()) {
            return;
        }
        Member member = getMember(view, nodes.getFirst());
        Path dataDirectory = getDataDirectory(nodes.getFirst());
        Path copyDirectory = dataDirectory.resolveSibling("disk-copy");
        // The copy of a paused node has the incarnation of the lost disk, so only its WAL shows the rollback.
        boolean isPause = random.nextBoolean();
        cluster.stopNodes(nodes, isPause);
        log.recordFault(isPause ? FaultKind.PAUSE : FaultKind.KILL, member.getNodeName() + ", to copy its disk");
        var _ = log.sleepUnlessEnded(Duration.ofMillis(200));
        copyDirectory(dataDirectory, copyDirectory);
        cluster.startNodes(nodes, isPause);
        if (log.sleepUnlessEnded(Duration.ofMillis(random.nextInt(MAX_ROLLBACK_MILLIS))) && awaitClaim(nodes)) {
            cluster.stopNodes(nodes, false);
            deleteDirectory(dataDirectory);
            Files.move(copyDirectory, dataDirectory);
            restartDamagedNode(FaultKind.ROLL_BACK_DISK, view, nodes.getFirst(), random);
        } else {
            deleteDirectory(copyDirectory);
        }
    }

    private void changeMembership(View view, RandomGenerator random) throws IOException, InterruptedException {
        if (!hasAddedNode) {
            cluster.addNode(resizedSite);
            hasAddedNode = true;
        }
        List<LocalNode> nodes = TransientFaults.shuffleCopy(
                cluster.getNodes().stream()
                        .filter(node -> node.site().equals(resizedSite))
                        .toList(),
                random);
        LocalNode idleNode = nodes.stream()
                .filter(node -> findMember(view, node)
                        .filter(member -> member.getState() == MemberState.ACTIVE)
                        .isEmpty())
                .findFirst()
                .orElse(null);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        LocalNode node = idleNode == null ? nodes.getFirst() : idleNode;
        if (idleNode != null) {
            change.setAdd(Member.newBuilder()
                    .setNodeName(node.name())
                    .setSite(cluster.getSites().indexOf(resizedSite))
                    .setAddress(cluster.getLocalCluster().getAddress(node)));
        } else if (random.nextBoolean()) {
            change.setDrain(node.name());
        } else {
            members.expectRemoval(getMember(view, node));
            change.setDecommission(node.name());
        }
        if (commitChange(change)) {
            log.recordFault(
                    FaultKind.MEMBERSHIP_CHANGE,
                    change.getKindCase().name().toLowerCase(Locale.ROOT) + " " + node.name());
        }
    }

    /** Repeats the change while other faults make it fail or be refused. Returns false if the faults end first. */
    private boolean commitChange(MembershipChange.Builder change) throws InterruptedException {
        for (View view = members.awaitView(_ -> true); view != null; view = members.awaitView(_ -> true)) {
            try {
                long version = members.getAdmin().submitChange(view, change).getVersion();
                var _ = members.awaitView(newView -> newView.shardMap().getVersion() >= version);
                return true;
            } catch (KopraException e) {
                log.reportProgress("The membership change will be repeated: " + e.getMessage());
            }
        }
        return false;
    }

    private boolean awaitClaim(List<LocalNode> nodes) throws IOException, InterruptedException {
        while (log.sleepUnlessEnded(Duration.ofMillis(100))) {
            if (!cluster.claimNodes(nodes, 1).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the nodes that store shards, in random order. */
    private List<LocalNode> drawMembers(View view, RandomGenerator random) {
        return TransientFaults.shuffleCopy(
                cluster.getNodes().stream()
                        .filter(node -> findMember(view, node)
                                .filter(member -> member.getShardCount() > 0)
                                .isPresent())
                        .toList(),
                random);
    }

    private static Optional<Member> findMember(View view, LocalNode node) {
        return view.shardMap().getMembersList().stream()
                .filter(member -> member.getNodeName().equals(node.name()))
                .findFirst();
    }

    private static Member getMember(View view, LocalNode node) {
        return findMember(view, node).orElseThrow();
    }

    private Path getDataDirectory(LocalNode node) {
        return cluster.getLocalCluster().getDataDirectory(node.name());
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}

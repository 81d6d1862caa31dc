package io.kopra.testkit.simulation.check;

import com.google.common.collect.Sets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.SavedPage;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks that each announced entry of one group is still on a disk or in a saved copy, unless the last disk that could
 * rebuild it was destroyed by an injected fault or given up by an operator.
 */
final class DiscardChecker {
    private final String groupId;
    private final HistoryTree tree;
    private final Set<HistoryNode> destroyedNodes = new HashSet<>();

    DiscardChecker(String groupId, HistoryTree tree) {
        this.groupId = groupId;
        this.tree = tree;
    }

    /** Excuses the entries that {@code replicasBefore} can rebuild, and {@code replicasAfter} cannot. */
    void recordDestruction(Collection<VoterImage> replicasBefore, Collection<VoterImage> replicasAfter) {
        recordDestruction(replicasBefore, replicasAfter, _ -> true);
    }

    /** Excuses only those of the destroyed entries that match {@code nodeFilter}. */
    void recordDestruction(
            Collection<VoterImage> replicasBefore,
            Collection<VoterImage> replicasAfter,
            Predicate<HistoryNode> nodeFilter) {
        Sets.difference(collectHeldNodes(replicasBefore), collectHeldNodes(replicasAfter)).stream()
                .filter(nodeFilter)
                .forEach(destroyedNodes::add);
    }

    /**
     * Returns what cluster version 2 keeps or saves of {@code replicas} after a loss: no uncommitted entries, which any higher ballot
     * overwrites, and only rows if none of those reach {@code stablePosition}.
     */
    static List<VoterImage> removeExemptEntries(Collection<VoterImage> replicas, long stablePosition) {
        boolean hasStableRows = stablePosition == 0
                || replicas.stream().anyMatch(replica -> replica.hasRows && replica.commitPosition >= stablePosition);
        return removeTails(replicas.stream()
                .filter(replica -> hasStableRows || replica.hasRows)
                .toList());
    }

    static List<VoterImage> removeTails(Collection<VoterImage> replicas) {
        List<VoterImage> images = replicas.stream().map(VoterImage::copyImage).toList();
        images.forEach(image -> image.tail.clear());
        return images;
    }

    /** A fault has put an earlier disk back, so the entries that only {@code replicasAfter} can rebuild are no longer excused. */
    void recordReturnedDisk(Collection<VoterImage> replicasBefore, Collection<VoterImage> replicasAfter) {
        destroyedNodes.removeAll(Sets.difference(collectHeldNodes(replicasAfter), collectHeldNodes(replicasBefore)));
    }

    /** Checks that a removed member, whose deletion leaves {@code replicasAfter}, has the last copy of no entry. */
    void checkDeletion(
            Collection<VoterImage> replicasBefore,
            Collection<VoterImage> replicasAfter,
            List<SavedCopyTracker.Copy> copies,
            String machineName) {
        Set<HistoryNode> deletedNodes =
                Sets.difference(collectHeldNodes(replicasBefore), collectHeldNodes(replicasAfter));
        requireNoCommit(
                Sets.difference(deletedNodes, collectSavedNodes(copies)),
                "deleted disk",
                "was only on the disk that %s deletes".formatted(machineName));
    }

    void checkDiscardedNodes(Collection<VoterImage> replicas, List<SavedCopyTracker.Copy> copies) {
        Set<HistoryNode> keptNodes = Sets.union(collectHeldNodes(replicas), collectSavedNodes(copies));
        requireNoCommit(
                Sets.difference(tree.collectNodes(), keptNodes),
                "unsaved commit",
                "is on no disk and in no saved copy, and no fault has destroyed its last copy");
    }

    private void requireNoCommit(Set<HistoryNode> nodes, String check, String description) {
        nodes.stream()
                .filter(node -> node.isAnnounced && node.entry != null && !destroyedNodes.contains(node))
                .min(Comparator.comparingLong(node -> node.position))
                .ifPresent(node -> {
                    throw new Violation(check, "Position %d of %s %s".formatted(node.position, groupId, description));
                });
    }

    /** Returns the states that the rows of {@code replicas} include, or that their retained entries lead to from those. */
    private Set<HistoryNode> collectHeldNodes(Collection<VoterImage> replicas) {
        Set<HistoryNode> heldNodes = new HashSet<>(Set.of(tree.getRoot()));
        List<HistoryNode> loggedNodes = new ArrayList<>();
        for (VoterImage replica : replicas) {
            if (replica.hasRows) {
                addPrefixes(replica.committedNode, heldNodes);
            }
            for (HistoryNode node = replica.committedNode;
                    node.position > replica.stablePosition;
                    node = node.getParent()) {
                loggedNodes.add(node);
            }
            replica.tail.entrySet().stream()
                    .map(entry -> tree.findChosenNode(entry.getKey(), entry.getValue()))
                    .filter(Objects::nonNull)
                    .forEach(loggedNodes::add);
        }
        loggedNodes.sort(Comparator.comparingLong(node -> node.position));
        for (HistoryNode node : loggedNodes) {
            if (heldNodes.contains(node.getParent())) {
                heldNodes.add(node);
            }
        }
        return heldNodes;
    }

    private Set<HistoryNode> collectSavedNodes(List<SavedCopyTracker.Copy> copies) {
        Set<HistoryNode> savedNodes = new HashSet<>();
        for (SavedCopyTracker.Copy copy : copies) {
            for (SavedPage page : copy.pages()) {
                long position = page.getFirstPosition();
                for (Entry entry : page.getEntriesList()) {
                    HistoryNode node =
                            tree.findNodeById(position++, entry.getState().getHistoryId());
                    if (node != null && copy.hasAllRows()) {
                        Set<HistoryNode> prefixes = new HashSet<>();
                        addPrefixes(node, prefixes);
                        savedNodes.addAll(prefixes);
                    } else if (node != null) {
                        savedNodes.add(node);
                    }
                }
            }
        }
        return savedNodes;
    }

    /** {@code nodes} must contain the prefixes of each of its elements. */
    private static void addPrefixes(HistoryNode end, Set<HistoryNode> nodes) {
        HistoryNode node = end;
        while (node != null && nodes.add(node)) {
            node = node.parent;
        }
    }
}

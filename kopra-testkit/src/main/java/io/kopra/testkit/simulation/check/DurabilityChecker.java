package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Ballot;
import io.kopra.core.wire.MapEncoding;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one group's chosen entries may be lost, and checks that each new state extends all others. Only
 * {@link #permitLoss} and an open fork shorten the durable path (journal/lost-histories.md).
 */
final class DurabilityChecker {
    private static final Comparator<HistoryNode> POSITION_ORDER = Comparator.comparingLong(node -> node.position);
    private static final Comparator<VoterImage> LOG_ORDER = Comparator.<VoterImage, Ballot>comparing(
                    voter -> voter.acceptedBallot, ConsensusChecker.BALLOT_ORDER)
            .thenComparingLong(voter -> voter.lastPosition);

    private final String groupId;
    private final HistoryTree tree;
    private final Supplier<List<VoterImage>> listVoters;
    /** While a fork is open, the prefix that both of its sides must extend. */
    private @Nullable HistoryNode forkBase;

    private boolean hasForcedStart;

    /** {@code listVoters} returns the group's replicas on the disks that exist. */
    DurabilityChecker(String groupId, HistoryTree tree, Supplier<List<VoterImage>> listVoters) {
        this.groupId = groupId;
        this.tree = tree;
        this.listVoters = listVoters;
    }

    /**
     * Shortens the durable path to the state that {@code survivors} can rebuild. No node's own decision excuses an entry.
     *
     * @param survivorsWithSetAside adds the replicas that the survivors' nodes have set aside
     */
    void permitLoss(List<VoterImage> survivors, List<VoterImage> survivorsWithSetAside) {
        Stream<HistoryNode> droppedNodes = survivors.stream()
                .map(survivor -> survivor.droppedRowsNode)
                .filter(Objects::nonNull)
                .map(HistoryNode::findDurablePrefix);
        tree.setDurableEnd(Stream.concat(
                        droppedNodes, Stream.of(findSurvivingNode(survivors), findSurvivingNode(survivorsWithSetAside)))
                .max(POSITION_ORDER)
                .orElseThrow());
        tree.recordLostCommits(findCommittedEnd(survivors.stream()));

        // A survivor may still hold the history that an earlier loss has replaced, and it then counts as much as any
        // other.
        for (VoterImage survivor : survivors) {
            if (!survivor.committedNode.isDurable) {
                tree.setDurableEnd(survivor.committedNode.findDurablePrefix());
            }
        }
        forkBase = forkBase == null ? null : forkBase.findDurablePrefix();
    }

    /** Lets two histories extend the durable end, either of which may be the one that is kept. */
    void openFork() {
        forkBase = Objects.requireNonNullElse(forkBase, tree.getDurableEnd());
    }

    void recordForcedStart() {
        hasForcedStart = true;
    }

    boolean isForkOpen() {
        return forkBase != null;
    }

    /**
     * Makes {@code node} durable, which intact votes have chosen or a recovery has installed.
     *
     * @param isLaterEpoch the shard's epoch has started after the last permitted loss
     */
    void extendDurablePath(HistoryNode node, boolean isLaterEpoch) {
        if (node.isDurable) {
            return;
        }
        HistoryNode required = Objects.requireNonNullElse(forkBase, tree.getDurableEnd());
        requireTrue(
                required.isPrefixOf(node) || restoresSkippedMap(node),
                "lost commit",
                "Position %d of %s shares only position %d with the history that must survive through position %d",
                node.position,
                groupId,
                node.findDurablePrefix().position,
                required.position);
        tree.setDurableEnd(node);
        if (isForkOpen()) {
            listVoters.get().forEach(this::recordForkSide);
            forkBase = isLaterEpoch && node.isDurable ? null : forkBase;
        }
    }

    /**
     * A forced node votes in the system group before a map gives up the members that it has skipped. Those may return with a
     * committed map, which then replaces one that nothing has announced, or one from which the map of {@code node} descends.
     */
    private boolean restoresSkippedMap(HistoryNode node) {
        HistoryNode firstRestored = node.findPrefix(node.findDurablePrefix().position + 1);
        return hasForcedStart
                && ShardRecords.isSystemGroup(groupId)
                && firstRestored.isAnnounced
                && (tree.findAnnouncedEnd().isPrefixOf(node) || continuesMap(node, tree.getDurableEnd()));
    }

    private static boolean continuesMap(HistoryNode node, HistoryNode replaced) {
        ShardMap shardMap = findMap(node);
        ShardMap replacedMap = findMap(replaced);
        // descendsFrom compares only branch ids and versions, so it also accepts another map with the same version.
        return shardMap != null
                && replacedMap != null
                && MapBranches.descendsFrom(shardMap, replacedMap)
                && (shardMap.getVersion() > replacedMap.getVersion() || shardMap.equals(replacedMap));
    }

    /** Returns the map in the only user row of the system group at {@code node}, or null. */
    private static @Nullable ShardMap findMap(HistoryNode node) {
        for (HistoryNode writer = node; writer.entry != null; writer = writer.getParent()) {
            for (Mutation mutation : DecodedEntry.decodeEntry(writer.entry).userMutations()) {
                return StoredMessages.parseMessage(
                        ShardMap.parser(),
                        MapEncoding.decompressMap(mutation.getPut().getValue()));
            }
        }
        return null;
    }

    /** While a fork is open, shortens the durable path to the part that the log of {@code voter} does not contradict. */
    void recordForkSide(VoterImage voter) {
        if (forkBase == null) {
            return;
        }
        HistoryNode matched = voter.committedNode.isDurable
                ? tree.matchDurableEntries(voter.committedNode, voter.tail)
                : voter.committedNode.findDurablePrefix();
        if (voter.hasAlteredRows) {
            tree.setDurableEnd(forkBase);
        } else if (matched.position < voter.lastPosition && forkBase.isPrefixOf(matched)) {
            tree.setDurableEnd(matched);
        }
    }

    /** Trimmed entries exist only as rows. If those are lost, the survivors' later entries apply to nothing. */
    private HistoryNode findSurvivingNode(List<VoterImage> survivors) {
        HistoryNode rowsNode = findCommittedEnd(survivors.stream().filter(voter -> voter.hasRows));
        if (survivors.isEmpty() || survivors.stream().anyMatch(voter -> voter.stablePosition > rowsNode.position)) {
            return rowsNode;
        }
        return tree.matchDurableEntries(
                findCommittedEnd(survivors.stream()), Collections.max(survivors, LOG_ORDER).tail);
    }

    private HistoryNode findCommittedEnd(Stream<VoterImage> voters) {
        return voters.map(voter -> voter.committedNode.findDurablePrefix())
                .max(POSITION_ORDER)
                .orElse(tree.getRoot());
    }
}

package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.kopra.api.HistoryIds;
import io.kopra.core.proto.GroupMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Checks that one group's replicas reject each other only after a true fork, and that equal states have equal rows. */
final class ForkChecker {
    private final String groupId;
    private final HistoryTree tree;
    private final Map<Long, Long> positionsByHistoryId = new HashMap<>();
    private final SetMultimap<Long, Long> checksumsByHistoryId = HashMultimap.create();

    private final BooleanSupplier hasPermittedLoss;
    private boolean hasFalseDivergence;

    /** {@code hasPermittedLoss} is about the group's shard only. */
    ForkChecker(String groupId, HistoryTree tree, BooleanSupplier hasPermittedLoss) {
        this.hasPermittedLoss = hasPermittedLoss;
        this.groupId = groupId;
        this.tree = tree;
    }

    void checkSentMessage(int memberId, GroupMessage message) {
        positionsByHistoryId.put(
                message.getHistoryPoint().getHistoryId(),
                message.getHistoryPoint().getPosition());
        if (message.getScrub().hasChecksum()) {
            checksumsByHistoryId.put(
                    message.getScrub().getState().getHistoryId(),
                    message.getScrub().getChecksum());
        }
        requireTrue(
                message.getFork().getConflictingHistoryId() == HistoryIds.NONE || hasPermittedLoss.getAsBoolean(),
                "false fork",
                "Member %d reports a fork of %s, although no loss was permitted in its shard",
                memberId,
                groupId);
        if (message.getFork().hasRejection()) {
            HistoryNode kept = findNode(message.getHistoryPoint().getHistoryId());
            HistoryNode rejected = findNode(message.getFork().getConflictingHistoryId());
            requireTrue(
                    kept == null || rejected == null || !(precedesNode(kept, rejected) || precedesNode(rejected, kept)),
                    "false fork",
                    "Member %d rejects a state of its own history of %s",
                    memberId,
                    groupId);
        }
    }

    private @Nullable HistoryNode findNode(long historyId) {
        return tree.findNodeById(positionsByHistoryId.getOrDefault(historyId, 0L), historyId);
    }

    /** Returns whether {@code earlier} is a prefix of {@code later}, or a state that a row recovery in that prefix has replaced. */
    private static boolean precedesNode(HistoryNode earlier, HistoryNode later) {
        HistoryNode node = later;
        while (node.parent != null && node.parent.position >= earlier.position) {
            node = node.parent;
        }
        return node.parent != null
                && node.position >= earlier.position
                && (node.equals(earlier)
                        || (node.entry == null && earlier.entry != null && node.parent.isPrefixOf(earlier)));
    }

    /** Called when a node has durably recorded that the group's replicas differ. */
    void recordDivergence() {
        hasFalseDivergence |= !hasPermittedLoss.getAsBoolean();
    }

    void checkEqualChecksums() {
        requireTrue(
                !hasFalseDivergence,
                "replica checksum",
                "The scrubber has found a difference in %s, although no loss was permitted in its shard",
                groupId);
        requireTrue(
                checksumsByHistoryId.size() == checksumsByHistoryId.keySet().size(),
                "replica checksum",
                "The scrubber has found two checksums for one state of %s",
                groupId);
    }
}

package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the reset tokens in one group's reads. The token is 0 at first. It changes at each restore or deletion of the group,
 * and at each recovery, forced start or declared rollback of its shard, and at no other event.
 */
final class ResetTokenChecker {
    private final String groupId;
    /** By token, the latest state that was read with it. */
    private final Map<Long, HistoryNode> nodesByToken = new HashMap<>();
    /** The keys are the group's restores and deletions, and the root. */
    private final SetMultimap<HistoryNode, Long> tokensByGroupReset = HashMultimap.create();
    /** By token, {@link ShardResets#getLastNumber} at its first read. */
    private final Map<Long, Integer> resetNumbersByToken = new HashMap<>(Map.of(0L, 0));
    /** Like {@link #resetNumbersByToken}, by group reset and for its last read in a converged cluster. */
    private final Map<HistoryNode, Integer> convergedNumbers = new HashMap<>();

    ResetTokenChecker(String groupId) {
        this.groupId = groupId;
    }

    /**
     * Checks a read of {@code node} that returned {@code token}.
     *
     * @param groupReset the last restore or deletion in the history of {@code node}, or the root
     */
    void checkToken(long token, HistoryNode node, HistoryNode groupReset, ShardResets resets) {
        HistoryNode earlier = nodesByToken.getOrDefault(token, node);
        requireTrue(
                (token != 0 || groupReset.parent == null)
                        && (!nodesByToken.containsKey(token) || tokensByGroupReset.containsEntry(groupReset, token)),
                "reset token",
                "%s has token %x both before and after its restore or deletion at position %d",
                groupId,
                token,
                groupReset.position);
        requireTrue(
                earlier.isPrefixOf(node) || node.isPrefixOf(earlier) || resets.hasUndeclaredLoss(),
                "reset token",
                "%s has token %x at position %d and at position %d of another history",
                groupId,
                token,
                node.position,
                earlier.position);
        nodesByToken.put(token, earlier.isPrefixOf(node) ? node : earlier);
        boolean isNew = tokensByGroupReset.put(groupReset, token);
        requireTrue(
                !isNew
                        || token == 0
                        || resets.getLastNumber()
                                > convergedNumbers.getOrDefault(groupReset, groupReset.parent == null ? 0 : -1),
                "reset token",
                "%s has the new token %x at position %d, although nothing has reset it",
                groupId,
                token,
                node.position);
        int resetNumber = resetNumbersByToken.computeIfAbsent(token, _ -> resets.getLastNumber());
        if (resets.isConverged()) {
            convergedNumbers.put(groupReset, resets.getLastNumber());
            requireTrue(
                    resetNumber >= resets.getCommittedNumber(),
                    "reset token",
                    "%s still has the token %x from before the reset of its shard",
                    groupId,
                    token);
        }
    }
}

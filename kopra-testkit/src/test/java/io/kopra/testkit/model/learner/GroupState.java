package io.kopra.testkit.model.learner;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;

/** One state of {@link LearnerModel}. */
final class GroupState {
    final NodeState[] nodes;
    int highestBallot;
    /** The longest log that a majority has accepted in one ballot, or the result of a later recovery. */
    int chosenHistory;

    int acknowledgedPosition;
    int diskLossCount;
    boolean hasConflictingChoice;
    /** A disk was lost, and the shard has not been reported as intact since. No further loss is tolerated. */
    boolean isDegraded;

    boolean isRecovered;
    /** The original voter of site 0 may serve local reads, even if the map has replaced it. */
    boolean isLeaseValid;

    GroupState(NodeState... nodes) {
        this.nodes = nodes;
    }

    GroupState(GroupState original) {
        nodes = new NodeState[original.nodes.length];
        Arrays.setAll(nodes, index -> new NodeState(original.nodes[index]));
        highestBallot = original.highestBallot;
        chosenHistory = original.chosenHistory;
        acknowledgedPosition = original.acknowledgedPosition;
        diskLossCount = original.diskLossCount;
        hasConflictingChoice = original.hasConflictingChoice;
        isDegraded = original.isDegraded;
        isRecovered = original.isRecovered;
        isLeaseValid = original.isLeaseValid;
    }

    boolean hasNode(Predicate<NodeState> filter) {
        for (NodeState node : nodes) {
            if (filter.test(node)) {
                return true;
            }
        }
        return false;
    }

    long computeFingerprint() {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES * (nodes.length + 1));
        for (NodeState node : nodes) {
            buffer.putLong(node.encodeFields());
        }
        buffer.put((byte) highestBallot)
                .put((byte) chosenHistory)
                .put((byte) acknowledgedPosition)
                .put((byte) diskLossCount)
                .put((byte) (hasConflictingChoice ? 1 : 0))
                .put((byte) (isDegraded ? 1 : 0))
                .put((byte) (isRecovered ? 1 : 0))
                .put((byte) (isLeaseValid ? 1 : 0));
        return Hashing.farmHashFingerprint64().hashBytes(buffer.array()).asLong();
    }
}

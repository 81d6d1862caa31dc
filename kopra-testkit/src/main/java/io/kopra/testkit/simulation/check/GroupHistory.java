package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.proto.Placement;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Replays one group's chosen entries on the reference model. Each must be exactly what one requested commit or one due
 * message does to the version before it, which makes the history serializable in log order.
 */
final class GroupHistory {
    /** Reverts one change that the entry at {@code position} made to the queues. */
    private record QueueUndo(long position, Runnable action) {}

    private final String groupId;
    private final ActionRegistry registry;
    private final QueueChecker queueChecker;
    private final List<GroupVersion> versions = new ArrayList<>(List.of(GroupVersion.EMPTY));
    private final Map<Long, CommitRequest> requestedCommits = new HashMap<>();
    private final Map<Long, Long> positionsById = new HashMap<>();
    private final Map<Long, ErrorCode> refusalsById = new HashMap<>();
    private final NavigableSet<Long> deletionPositions = new TreeSet<>();
    private final List<QueueUndo> queueUndoLog = new ArrayList<>();

    GroupHistory(String groupId, ActionRegistry registry, QueueChecker queueChecker) {
        this.groupId = groupId;
        this.registry = registry;
        this.queueChecker = queueChecker;
    }

    long getLastPosition() {
        return versions.size() - 1L;
    }

    GroupVersion getVersion(long position) {
        return versions.get((int) position);
    }

    /** Returns the position of the commit or action {@code id}, or 0 if it has taken no effect. */
    long findPosition(long id) {
        return positionsById.getOrDefault(id, 0L);
    }

    /** Returns whether the group was deleted after {@code position}, at or before {@code lastPosition}. */
    boolean hasDeletionBetween(long position, long lastPosition) {
        Long deletionPosition = deletionPositions.higher(position);
        return deletionPosition != null && deletionPosition <= lastPosition;
    }

    void recordRequest(CommitRequest commit) {
        requestedCommits.put(ActionRegistry.decodeId(commit.getTransactionId()), commit);
    }

    void recordRefusal(long id, ErrorCode code) {
        refusalsById.put(id, code);
        checkNotRefused(id);
    }

    void appendEntry(DecodedEntry entry) {
        GroupVersion previous = versions.getLast();
        GroupVersion version = previous.applyEntry(entry);
        versions.add(version);
        CommitRequest commit = requestedCommits.get(entry.commitId() != 0 ? entry.commitId() : entry.ledgerActionId());
        if (commit != null) {
            checkCommit(commit, version);
        }
        boolean isDeletion = commit != null && commit.hasDeleteGroup();
        if (isDeletion) {
            deletionPositions.add(getLastPosition());
            recordQueueUndo(queueChecker.discardOwnMessages(groupId));
        }
        requireTrue(
                isDeletion ? version.deadLetters().isEmpty() : !entry.removesAllDeadLetters(),
                "dead letter",
                "Position %d of %s must remove all dead letters if and only if it deletes the group",
                getLastPosition(),
                groupId);
        Map<ByteString, ByteString> expectedRows = isDeletion ? Map.of() : previous.rows();
        if (entry.ledgerActionId() != 0) {
            Action action = getAction(entry.ledgerActionId());
            if (commit == null) {
                recordQueueUndo(queueChecker.consumeMessage(groupId, action));
                requireTrue(
                        !previous.state().getIsDeleted(),
                        "deleted receiver",
                        "Deleted group %s applies action %d",
                        groupId,
                        action.id());
            } else if (commit.hasResolveDeadLetter()) {
                ByteString deadLetter =
                        previous.deadLetters().get(commit.getResolveDeadLetter().getDeadLetterId());
                requireTrue(
                        deadLetter != null
                                && Action.decodeActionId(DecodedEntry.decodeDeadLetter(deadLetter)
                                                .getMessage())
                                        == action.id(),
                        "dead letter",
                        "%s replays action %d, which is not the requested dead letter",
                        groupId,
                        action.id());
            }
            if (commit == null || commit.hasResolveDeadLetter()) {
                recordExecution(action.id());
            }
            requireTrue(
                    !previous.isBlocked(action),
                    "serializability",
                    "Action %d ran on %s although its guard row exists",
                    action.id(),
                    groupId);
            expectedRows = previous.executeAction(action);
            recordQueueUndo(queueChecker.enqueueMessages(groupId, action));
        }
        requireTrue(
                version.rows().equals(expectedRows),
                "serializability",
                "Position %d of %s is not action %d applied to the position before it",
                getLastPosition(),
                groupId,
                entry.ledgerActionId());
        checkDeadLetters(entry, commit, previous);
    }

    /** Reverts the entries after {@code lastPosition}, which are no longer chosen. */
    void truncateEntries(long lastPosition) {
        while (!queueUndoLog.isEmpty() && queueUndoLog.getLast().position > lastPosition) {
            queueUndoLog.removeLast().action.run();
        }
        while (getLastPosition() > lastPosition) {
            versions.removeLast();
        }
        positionsById.values().removeIf(position -> position > lastPosition);
        deletionPositions.tailSet(lastPosition, false).clear();
    }

    private void recordQueueUndo(Runnable action) {
        queueUndoLog.add(new QueueUndo(getLastPosition(), action));
    }

    private void checkCommit(CommitRequest commit, GroupVersion version) {
        long id = ActionRegistry.decodeId(commit.getTransactionId());
        recordExecution(id);
        requireTrue(
                !commit.hasBasePosition() || getLastPosition() == commit.getBasePosition() + 1,
                "base position",
                "Commit %d on %s has basePosition=%d and took position %d",
                id,
                groupId,
                commit.getBasePosition(),
                getLastPosition());
        if (commit.hasSetPlacement()) {
            Placement placement = version.state().getPlacement();
            int fullSites = commit.getSetPlacement().getFullSitesList().stream()
                    .mapToInt(name -> 1 << (name.charAt(0) - 'a'))
                    .sum();
            requireTrue(
                    ClusterSettings.Topology.formatSiteName(placement.getHomeSite())
                                    .equals(commit.getSetPlacement().getHomeSite())
                            && (fullSites == 0 || fullSites == placement.getFullSites()),
                    "placement",
                    "Commit %d on %s set another placement than it asked for",
                    id,
                    groupId);
        }
    }

    private void checkDeadLetters(DecodedEntry entry, @Nullable CommitRequest commit, GroupVersion previous) {
        ByteString resolvedId = commit != null && commit.hasResolveDeadLetter()
                ? commit.getResolveDeadLetter().getDeadLetterId()
                : null;
        requireTrue(
                Objects.equals(entry.removedDeadLetterId(), resolvedId),
                "dead letter",
                "Position %d of %s does not remove exactly the dead letter that it resolves",
                getLastPosition(),
                groupId);
        if (entry.addedDeadLetter() != null) {
            DeadLetter deadLetter =
                    DecodedEntry.decodeDeadLetter(entry.addedDeadLetter().getValue());
            Action action = getAction(Action.decodeActionId(deadLetter.getMessage()));
            recordQueueUndo(queueChecker.consumeMessage(groupId, action));
            requireTrue(
                    previous.state().getIsDeleted() || previous.isBlocked(action),
                    "dead letter",
                    "Action %d became a dead letter of %s without a reason: %s",
                    action.id(),
                    groupId,
                    deadLetter.getError().getMessage());
        }
    }

    private void recordExecution(long id) {
        Long firstPosition = positionsById.put(id, getLastPosition());
        requireTrue(
                firstPosition == null,
                "exactly once",
                "Commit %d is at positions %d and %d of %s",
                id,
                firstPosition,
                getLastPosition(),
                groupId);
        checkNotRefused(id);
    }

    private void checkNotRefused(long id) {
        requireTrue(
                !refusalsById.containsKey(id) || !positionsById.containsKey(id),
                "refused commit",
                "Commit %d was refused with %s, and is at position %d of %s",
                id,
                refusalsById.get(id),
                findPosition(id),
                groupId);
    }

    private Action getAction(long id) {
        Action action = registry.findAction(id);
        if (action == null) {
            throw new Violation("serializability", "%s holds action %d, which no client wrote".formatted(groupId, id));
        }
        return action;
    }
}

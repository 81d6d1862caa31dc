package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Timer;
import io.kopra.core.proto.Placement;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays one group's chosen entries on the reference model. Each must be exactly what one requested commit or one due
 * message does to the version before it, which makes each path of the {@link HistoryTree} serializable in log order.
 */
final class GroupHistory {
    private final String groupId;
    private final ActionRegistry registry;
    private final QueueChecker queueChecker;
    private final TimerChecker timerChecker;
    private final Map<HistoryNode, GroupVersion> versions = new HashMap<>();
    private final Map<Long, CommitRequest> requestedCommits = new HashMap<>();
    private final ListMultimap<Long, HistoryNode> executionsById = ArrayListMultimap.create();
    private final Map<Long, ErrorCode> refusalsById = new HashMap<>();
    /** The commits that were requested before a loss and are not durable. A lost state may have refused them. */
    private final Set<Long> preLossCommitIds = new HashSet<>();

    private final List<HistoryNode> deletions = new ArrayList<>();
    /** The deletions, and the last chunks of restores. */
    private final List<HistoryNode> resets = new ArrayList<>();

    private @Nullable KeyRange unmodeledRange;

    GroupHistory(String groupId, ActionRegistry registry, QueueChecker queueChecker, TimerChecker timerChecker) {
        this.groupId = groupId;
        this.registry = registry;
        this.queueChecker = queueChecker;
        this.timerChecker = timerChecker;
    }

    GroupVersion getVersion(HistoryNode node) {
        return node.parent == null ? GroupVersion.EMPTY : Objects.requireNonNull(versions.get(node));
    }

    /** Returns the client position at which the commit or action {@code id} took effect in the history of {@code end}, or 0. */
    long findPosition(long id, HistoryNode end) {
        return executionsById.get(id).stream()
                .filter(node -> node.isPrefixOf(end))
                .mapToLong(HistoryNode::getClientPosition)
                .findFirst()
                .orElse(0);
    }

    /** Returns whether a hidden entry directly after {@code visibleNode} has the record of commit {@code id}. */
    boolean hasHiddenRecord(long id, HistoryNode visibleNode) {
        return executionsById.get(id).stream()
                .anyMatch(node -> node.skipHiddenEntries().equals(visibleNode));
    }

    /** Returns the deletions of the group that follow {@code node} in any history. */
    Stream<HistoryNode> streamLaterDeletions(HistoryNode node) {
        return deletions.stream().filter(deletion -> deletion.position > node.position && node.isPrefixOf(deletion));
    }

    /** Returns the last deletion or restore in the history of {@code end}. */
    Optional<HistoryNode> findLastReset(HistoryNode end) {
        return resets.reversed().stream().filter(node -> node.isPrefixOf(end)).findFirst();
    }

    void setUnmodeledRange(KeyRange range) {
        unmodeledRange = range;
    }

    /** Called after the durable path has been shortened. */
    void recordPermittedLoss() {
        requestedCommits.keySet().stream()
                .filter(id -> findDurableExecution(id) == null)
                .forEach(preLossCommitIds::add);
    }

    void recordRequest(CommitRequest commit) {
        requestedCommits.put(ActionRegistry.decodeId(commit.getTransactionId()), commit);
    }

    void recordRefusal(long id, ErrorCode code) {
        if (code == ErrorCode.TRANSACTION_UNDONE) {
            requireTrue(
                    executionsById.get(id).stream().anyMatch(execution -> isUndone(id, execution)),
                    "refused commit",
                    "Commit %d on %s got TRANSACTION_UNDONE, and no restore without it follows its execution",
                    id,
                    groupId);
            return;
        }
        refusalsById.put(id, code);
        checkNotRefused(id);
    }

    /** Returns whether a restore whose chunks have no record of commit {@code id} follows {@code execution}. */
    private boolean isUndone(long id, HistoryNode execution) {
        return resets.stream()
                .filter(reset -> !deletions.contains(reset)
                        && reset.position > execution.position
                        && execution.isPrefixOf(reset))
                .anyMatch(restore -> requestedCommits.values().stream()
                        .map(CommitRequest::getRestoreChunk)
                        .filter(chunk -> chunk.getRestoreId()
                                == restore.state.getLastRestore().getRestoreId())
                        .flatMap(chunk -> chunk.getTransactionRowsList().stream())
                        .noneMatch(row -> ActionRegistry.decodeId(row.getKey()) == id));
    }

    void addNode(HistoryNode node) {
        if (node.entry == null) {
            versions.put(node, getVersion(node.getParent()).recoverRows(node.state));
        } else {
            checkEntry(node, DecodedEntry.decodeEntry(node.entry));
        }
    }

    private void checkEntry(HistoryNode node, DecodedEntry entry) {
        GroupVersion previous = getVersion(node.getParent());
        GroupVersion version = previous.applyEntry(entry);
        versions.put(node, version);
        CommitRequest commit = requestedCommits.get(entry.commitId() != 0 ? entry.commitId() : entry.ledgerActionId());
        if (commit != null) {
            checkCommit(node, commit);
        }
        boolean isDeletion = commit != null && commit.hasDeleteGroup();
        if (isDeletion) {
            deletions.add(node);
            queueChecker.discardOwnMessages(groupId, node);
        }
        requireTrue(
                isDeletion ? version.deadLetters().isEmpty() : !entry.removesAllDeadLetters(),
                "dead letter",
                "Position %d of %s must remove all dead letters if and only if it deletes the group",
                node.position,
                groupId);
        NavigableMap<ByteString, ByteString> expectedRows = isDeletion ? GroupVersion.EMPTY.rows() : previous.rows();
        if (commit != null && commit.getRestoreChunk().getIsLast()) {
            expectedRows = previous.finishRestore(commit.getRestoreChunk());
        }
        if (isDeletion || node.state.getUsesAlternateRows() != previous.state().getUsesAlternateRows()) {
            resets.add(node);
        }
        if (entry.ledgerActionId() != 0) {
            Action action = getAction(entry.ledgerActionId());
            if (commit == null) {
                queueChecker.consumeMessage(groupId, node, action);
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
                recordExecution(node, action.id());
            }
            requireTrue(
                    !previous.isBlocked(action),
                    "serializability",
                    "Action %d ran on %s although its guard row exists",
                    action.id(),
                    groupId);
            expectedRows = previous.executeAction(action);
            queueChecker.enqueueMessages(groupId, node, action);
        }
        requireTrue(
                Boolean.getBoolean("usesRawWrites") || version.matchesRows(expectedRows, unmodeledRange),
                "serializability",
                "Position %d of %s is not action %d applied to the position before it",
                node.position,
                groupId,
                entry.ledgerActionId());
        checkDeadLetters(node, entry, commit);
        checkTimers(node, entry, commit);
    }

    private void checkTimers(HistoryNode node, DecodedEntry entry, @Nullable CommitRequest commit) {
        GroupVersion previous = getVersion(node.getParent());
        GroupVersion version = getVersion(node);
        String entryName = "Position " + node.position + " of " + groupId;
        timerChecker.checkSummary(entryName, version);
        if (commit != null && commit.hasDeleteGroup()) {
            timerChecker.checkChanges(entryName, GroupVersion.EMPTY.timers(), List.of(), version);
        } else if (commit != null && commit.getRestoreChunk().getIsLast()) {
            requireTrue(
                    commit.getRestoreChunk().getGeneration() != 0
                            || version.state().getUsesAlternateRows()
                                    == previous.state().getUsesAlternateRows()
                            || version.findNextDueMillis() == 0,
                    "timer state",
                    "%s restores one group, and leaves a pending timer",
                    entryName);
        } else if (unmodeledRange != null) {
            return;
        } else if (entry.ledgerActionId() != 0) {
            timerChecker.checkChanges(
                    entryName,
                    previous.timers(),
                    getAction(entry.ledgerActionId()).timerChanges(),
                    version);
        } else if (commit != null) {
            timerChecker.checkChanges(entryName, previous.timers(), List.of(), version);
        } else {
            for (Timer timer : timerChecker.checkFiring(entryName, previous, version)) {
                List<String> receiverGroupIds = timer.getMessage().getReceiverGroupIdsList();
                queueChecker.enqueueMessage(
                        groupId,
                        node,
                        receiverGroupIds.isEmpty() ? List.of(groupId) : receiverGroupIds,
                        Action.decodeActionId(timer.getMessage()));
            }
        }
    }

    /** Reverts the entry of {@code node}, which is no longer chosen. */
    void revokeNode(HistoryNode node) {
        queueChecker.revokeNode(node);
        versions.remove(node);
        executionsById.values().removeIf(node::equals);
        deletions.remove(node);
        resets.remove(node);
    }

    private void checkCommit(HistoryNode node, CommitRequest commit) {
        long id = ActionRegistry.decodeId(commit.getTransactionId());
        recordExecution(node, id);
        requireTrue(
                !commit.hasBasePosition() || node.getParent().getClientPosition() == commit.getBasePosition(),
                "base position",
                "Commit %d on %s has basePosition=%d and took position %d",
                id,
                groupId,
                commit.getBasePosition(),
                node.position);
        requireTrue(
                !commit.hasBasePosition()
                        || commit.getHistoryId()
                                == node.getParent().skipHiddenEntries().getHistoryId(),
                "lost base",
                "Commit %d on %s has historyId=%x and follows id %x",
                id,
                groupId,
                commit.getHistoryId(),
                node.getParent().skipHiddenEntries().getHistoryId());
        if (commit.hasSetPlacement()) {
            Placement placement = node.state.getPlacement();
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

    private void checkDeadLetters(HistoryNode node, DecodedEntry entry, @Nullable CommitRequest commit) {
        GroupVersion previous = getVersion(node.getParent());
        List<ByteString> resolvedIds = commit != null && commit.hasResolveDeadLetter()
                ? List.of(commit.getResolveDeadLetter().getDeadLetterId())
                : List.of();
        boolean isErasure = commit == null
                && previous.state().getIsDeleted()
                && entry.removedDeadLetterIds().stream()
                        .map(previous.deadLetters()::get)
                        .allMatch(deadLetter -> deadLetter != null
                                && queueChecker.wasDeleted(DecodedEntry.decodeDeadLetter(deadLetter)
                                        .getSenderGroupId()));
        requireTrue(
                isErasure || entry.removedDeadLetterIds().equals(resolvedIds),
                "dead letter",
                "Position %d of %s does not remove exactly the dead letter that it resolves",
                node.position,
                groupId);
        if (entry.addedDeadLetter() != null) {
            DeadLetter deadLetter =
                    DecodedEntry.decodeDeadLetter(entry.addedDeadLetter().getValue());
            if (unmodeledRange != null
                    && deadLetter.getMessage().hasProcedureCall()
                    && !deadLetter.getMessage().getProcedureCall().getName().equals(registry.getName())) {
                return;
            }
            Action action = getAction(Action.decodeActionId(deadLetter.getMessage()));
            queueChecker.consumeMessage(groupId, node, action);
            requireTrue(
                    previous.state().getIsDeleted() || previous.isBlocked(action),
                    "dead letter",
                    "Action %d became a dead letter of %s without a reason: %s",
                    action.id(),
                    groupId,
                    deadLetter.getError().getMessage());
        }
    }

    /** A sender that has lost an entry may send its action again, and the receiver then executes both messages. */
    private void recordExecution(HistoryNode node, long id) {
        long earlierCount = executionsById.get(id).stream()
                .filter(earlier -> earlier.isPrefixOf(node))
                .count();
        requireTrue(
                earlierCount < Math.max(1, queueChecker.countMessages(groupId, id)),
                "exactly once",
                "Commit %d is at positions %d and %d of %s",
                id,
                findPosition(id, node),
                node.position,
                groupId);
        executionsById.put(id, node);
        checkNotRefused(id);
    }

    private void checkNotRefused(long id) {
        HistoryNode execution = findDurableExecution(id);
        if (execution != null && refusalsById.containsKey(id) && !preLossCommitIds.contains(id)) {
            throw new Violation(
                    "refused commit",
                    "Commit %d was refused with %s, and is at position %d of %s"
                            .formatted(id, refusalsById.get(id), execution.position, groupId));
        }
    }

    private @Nullable HistoryNode findDurableExecution(long id) {
        return executionsById.get(id).stream()
                .filter(node -> node.isDurable)
                .findFirst()
                .orElse(null);
    }

    private Action getAction(long id) {
        Action action = registry.findAction(id);
        if (action == null) {
            throw new Violation("serializability", "%s holds action %d, which no client wrote".formatted(groupId, id));
        }
        return action;
    }
}

package io.kopra.testkit.simulation.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every state that one group has had. It is a single path unless a loss was permitted. The <i>durable</i> nodes are the
 * path that every later state must extend; the others are lost, or may still be lost.
 */
final class HistoryTree {
    private final ListMultimap<Long, HistoryNode> nodesByPosition = ArrayListMultimap.create();
    private final Map<Long, Long> hiddenEntryCountsById = new HashMap<>();
    private final HistoryNode root =
            new HistoryNode(null, 0, null, GroupState.getDefaultInstance(), Ballot.getDefaultInstance(), 0);
    private final Consumer<HistoryNode> onTruncated;
    private HistoryNode durableEnd = root;

    /** {@code onTruncated} gets the last node that reads must still include, whenever a loss excuses later ones. */
    HistoryTree(Consumer<HistoryNode> onTruncated) {
        this.onTruncated = onTruncated;
        root.isDurable = true;
        root.isAnnounced = true;
        addNode(root);
    }

    HistoryNode getRoot() {
        return root;
    }

    HistoryNode getDurableEnd() {
        return durableEnd;
    }

    void setDurableEnd(HistoryNode newEnd) {
        HistoryNode commonPrefix = newEnd.findDurablePrefix();
        for (HistoryNode node = durableEnd; !node.equals(commonPrefix); node = node.getParent()) {
            node.isDurable = false;
        }
        for (HistoryNode node = newEnd; !node.equals(commonPrefix); node = node.getParent()) {
            node.isDurable = true;
        }
        if (!durableEnd.equals(commonPrefix)) {
            onTruncated.accept(commonPrefix);
        }
        durableEnd = newEnd;
    }

    /** Records that no survivor knows the durable nodes after {@code committedEnd} to be committed. */
    void recordLostCommits(HistoryNode committedEnd) {
        for (HistoryNode node = durableEnd; !node.equals(committedEnd); node = node.getParent()) {
            node.isCommitLost = true;
        }
        onTruncated.accept(committedEnd);
    }

    /** Returns the last durable node that is announced. A current read that starts now must include it. */
    HistoryNode findAnnouncedEnd() {
        HistoryNode node = durableEnd;
        while (!node.isAnnounced) {
            node = node.getParent();
        }
        return node;
    }

    void addNode(HistoryNode node) {
        nodesByPosition.put(node.position, node);
        if (node.equals(node.skipHiddenEntries())) {
            hiddenEntryCountsById.put(node.getHistoryId(), node.state.getHiddenEntryCount());
        }
    }

    Set<HistoryNode> collectNodes() {
        return Set.copyOf(nodesByPosition.values());
    }

    /** Returns the log position of the state that a response names. */
    long computeLogPosition(long clientPosition, long historyId) {
        return clientPosition + hiddenEntryCountsById.getOrDefault(historyId, 0L);
    }

    /** Removes the durable end, which is no longer chosen, and returns it. */
    HistoryNode removeDurableEnd() {
        HistoryNode removed = durableEnd;
        setDurableEnd(removed.getParent());
        nodesByPosition.remove(removed.position, removed);
        return removed;
    }

    /** Returns the nodes at {@code position}: the durable one, and then the others, newest first. */
    List<HistoryNode> listNodes(long position) {
        List<HistoryNode> nodes = nodesByPosition.get(position);
        return nodes.size() <= 1
                ? nodes
                : nodes.reversed().stream()
                        .sorted(Comparator.comparing(node -> !node.isDurable))
                        .toList();
    }

    private @Nullable HistoryNode findNode(long position, Predicate<HistoryNode> filter) {
        for (HistoryNode node : listNodes(position)) {
            if (filter.test(node)) {
                return node;
            }
        }
        return null;
    }

    /** Returns null if {@code entry} is null or was not chosen at {@code position}. */
    @Nullable
    HistoryNode findChosenNode(long position, @Nullable Entry entry) {
        return entry == null ? null : findNode(position, node -> Objects.equals(entry, node.entry));
    }

    @Nullable
    HistoryNode findNodeById(long position, long historyId) {
        return findNode(position, node -> node.getHistoryId() == historyId);
    }

    @Nullable
    HistoryNode findDurableNode(long position) {
        return findNode(position, node -> node.isDurable);
    }

    /** Returns the durable node that is reached from {@code start} with the matching entries of {@code tail}. */
    HistoryNode matchDurableEntries(HistoryNode start, Map<Long, Entry> tail) {
        HistoryNode node = start;
        while (true) {
            HistoryNode next = findChosenNode(node.position + 1, tail.get(node.position + 1));
            if (next == null || !next.isDurable) {
                return node;
            }
            node = next;
        }
    }
}

package io.kopra.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import org.jspecify.annotations.Nullable;

/** One state of a group in its {@link HistoryTree}: the empty group, a chosen entry, or the result of a row recovery. */
final class HistoryNode {
    final @Nullable HistoryNode parent;
    /** One above the parent's, except after a row recovery. */
    final long position;
    /** Null for the root, and for a row recovery, which has the rows of its parent. */
    final @Nullable Entry entry;

    final GroupState state;
    /** The ballot that first chose {@link #entry}. */
    final Ballot ballot;
    /** The number of losses that had been permitted in the shard when {@link #entry} was proposed. */
    final int lossCount;
    /** A node has treated this state as committed. */
    boolean isAnnounced;
    /** The entry has survived a loss only in a tail. If its proposer is a survivor, that may treat it as uncommitted. */
    boolean isCommitLost;
    /** The node is a prefix of {@link HistoryTree#getDurableEnd}, so its loss is a violation. */
    boolean isDurable;

    HistoryNode(
            @Nullable HistoryNode parent,
            long position,
            @Nullable Entry entry,
            GroupState state,
            Ballot ballot,
            int lossCount) {
        this.parent = parent;
        this.position = position;
        this.entry = entry;
        this.state = state;
        this.ballot = ballot;
        this.lossCount = lossCount;
    }

    HistoryNode getParent() {
        return requireNonNull(parent);
    }

    long getHistoryId() {
        return state.getHistoryId();
    }

    long getClientPosition() {
        return position - state.getHiddenEntryCount();
    }

    /** Returns the node that clients see in place of this one: its longest prefix that does not end in a hidden entry. */
    HistoryNode skipHiddenEntries() {
        HistoryNode node = this;
        while (node.entry != null
                && node.getClientPosition() == node.getParent().getClientPosition()) {
            node = node.getParent();
        }
        return node;
    }

    /** Returns whether this node is {@code other} or one of its ancestors. */
    boolean isPrefixOf(HistoryNode other) {
        HistoryNode node = other;
        while (node.position > position && !node.isDurable) {
            node = node.getParent();
        }
        return node.equals(this) || (isDurable && node.isDurable && position <= node.position);
    }

    /** Returns the longest prefix of this node that ends at or below {@code maxPosition}. */
    HistoryNode findPrefix(long maxPosition) {
        HistoryNode node = this;
        while (node.position > maxPosition) {
            node = node.getParent();
        }
        return node;
    }

    /** Returns the longest prefix of this announced node that a later current read must include. */
    HistoryNode findVisiblePrefix() {
        HistoryNode node = findDurablePrefix();
        while (node.isCommitLost) {
            node = node.getParent();
        }
        return node;
    }

    /** Returns the longest prefix of this node that must not be lost. */
    HistoryNode findDurablePrefix() {
        HistoryNode node = this;
        while (!node.isDurable) {
            node = node.getParent();
        }
        return node;
    }
}

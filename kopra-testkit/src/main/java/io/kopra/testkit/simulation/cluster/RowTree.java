package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.core.environment.StoreSnapshot;
import org.jspecify.annotations.Nullable;

/** An immutable ordered map, as a treap. A change shares all but one path with its origin, so a snapshot is free. */
final class RowTree {
    static final RowTree EMPTY = new RowTree(null);

    private record TreeNode(
            ByteString key,
            ByteString value,
            int priority,
            @Nullable TreeNode left,
            @Nullable TreeNode right) {
        TreeNode replaceChildren(@Nullable TreeNode newLeft, @Nullable TreeNode newRight) {
            return new TreeNode(key, value, priority, newLeft, newRight);
        }
    }

    private final @Nullable TreeNode root;

    private RowTree(@Nullable TreeNode root) {
        this.root = root;
    }

    @Nullable
    ByteString getValue(ByteString key) {
        TreeNode node = root;
        while (node != null) {
            int order = KeyRanges.compareKeys(key, node.key);
            if (order == 0) {
                return node.value;
            }
            node = order < 0 ? node.left : node.right;
        }
        return null;
    }

    RowTree putValue(ByteString key, ByteString value) {
        int priority = Integer.reverse(key.hashCode() * 0x9E3779B9) * 0x9E3779B9;
        TreeNode leaf = new TreeNode(key, value, priority, null, null);
        return new RowTree(
                joinTrees(joinTrees(takeBelow(root, key), leaf), takeFrom(root, KeyRanges.computeSuccessor(key))));
    }

    RowTree deleteRow(ByteString key) {
        return deleteRange(key, KeyRanges.computeSuccessor(key));
    }

    RowTree deleteRange(ByteString start, ByteString end) {
        return KeyRanges.compareKeys(start, end) >= 0
                ? this
                : new RowTree(joinTrees(takeBelow(root, start), takeFrom(root, end)));
    }

    void scanRange(ByteString start, ByteString end, boolean isReverse, StoreSnapshot.RowVisitor visitor) {
        visitRows(takeBelow(takeFrom(root, start), end), isReverse, visitor);
    }

    private static boolean visitRows(@Nullable TreeNode node, boolean isReverse, StoreSnapshot.RowVisitor visitor) {
        return node == null
                || (visitRows(isReverse ? node.right : node.left, isReverse, visitor)
                        && visitor.visitRow(node.key, node.value)
                        && visitRows(isReverse ? node.left : node.right, isReverse, visitor));
    }

    private static @Nullable TreeNode takeBelow(@Nullable TreeNode node, ByteString end) {
        if (node == null) {
            return null;
        }
        return KeyRanges.compareKeys(node.key, end) < 0
                ? node.replaceChildren(node.left, takeBelow(node.right, end))
                : takeBelow(node.left, end);
    }

    private static @Nullable TreeNode takeFrom(@Nullable TreeNode node, ByteString start) {
        if (node == null) {
            return null;
        }
        return KeyRanges.compareKeys(node.key, start) >= 0
                ? node.replaceChildren(takeFrom(node.left, start), node.right)
                : takeFrom(node.right, start);
    }

    /** Every key of {@code lower} precedes every key of {@code upper}. */
    private static @Nullable TreeNode joinTrees(@Nullable TreeNode lower, @Nullable TreeNode upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.priority > upper.priority
                ? lower.replaceChildren(lower.left, joinTrees(lower.right, upper))
                : upper.replaceChildren(joinTrees(lower, upper.left), upper.right);
    }
}

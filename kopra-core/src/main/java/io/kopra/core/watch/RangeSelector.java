package io.kopra.core.watch;

import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the part of a change that is in a watch's range. Time and memory would follow the product of watches and
 * mutations, so equal ranges share a result, and other work has a budget for each tick. One item may always exceed it.
 */
final class RangeSelector {
    /** In mutations that are compared or kept: about 40 ms of the event loop, or 16 MB. */
    static final int BUDGET_PER_TICK = 2_000_000;

    /** The cost of a mutation that is allocated, and not only compared. */
    private static final int ALLOCATION_COST = 8;

    /** A result of up to this many mutations costs less than the rest of its response, and is not charged. */
    private static final int MAX_FREE_MUTATIONS = 16;

    /** The comparisons of a change up to this size are not charged, so that ordinary watches are never refused. */
    private static final int MAX_FREE_COMPARISONS = 1_024;

    private record Selection(Change change, KeyRange range, Change result) {}

    private long remainingBudget = BUDGET_PER_TICK;
    private @Nullable Selection lastSelection;

    void refillBudget() {
        remainingBudget = BUDGET_PER_TICK;
        lastSelection = null;
    }

    /** Returns null if the budget is used up. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as selecting again.
    Change trySelectRange(Change change, KeyRange range) {
        if (range.getStart().isEmpty() && range.getEnd().isEmpty()) {
            return change;
        }
        if (lastSelection != null
                && lastSelection.change() == change
                && lastSelection.range().equals(range)) {
            return lastSelection.result();
        }
        boolean isLarge = change.getMutationsCount() > MAX_FREE_COMPARISONS;
        if (isLarge && remainingBudget <= 0) {
            return null;
        }
        List<Mutation> mutations = new ArrayList<>();
        int clippedCount = 0;
        for (Mutation mutation : change.getMutationsList()) {
            if (mutation.hasDeleteRange()) {
                KeyRange overlap = KeyRanges.intersectRanges(range, mutation.getDeleteRange());
                if (!KeyRanges.isEmptyRange(overlap)) {
                    boolean isClipped = !overlap.equals(mutation.getDeleteRange());
                    mutations.add(isClipped ? Mutations.createDeleteRange(overlap) : mutation);
                    clippedCount += isClipped ? 1 : 0;
                }
            } else if (KeyRanges.containsKey(
                    range, mutation.hasPut() ? mutation.getPut().getKey() : mutation.getDelete())) {
                mutations.add(mutation);
            }
        }
        boolean isWhole = clippedCount == 0 && mutations.size() == change.getMutationsCount();
        boolean isMerged = clippedCount > MAX_FREE_MUTATIONS;
        if (isLarge || (!isWhole && mutations.size() > MAX_FREE_MUTATIONS)) {
            if (remainingBudget <= 0) {
                return null;
            }
            remainingBudget -= change.getMutationsCount() + (isMerged ? (long) ALLOCATION_COST * mutations.size() : 0);
        }
        Change result = isWhole
                ? change
                : Change.newBuilder()
                        .setPosition(change.getPosition())
                        .setHistoryId(change.getHistoryId())
                        .addAllMutations(isMerged ? mergeMutations(mutations) : mutations)
                        .build();
        lastSelection = new Selection(change, range, result);
        return result;
    }

    /** Each clipped delete repeats a bound of the range, which may have 4 KiB. In the net effect, at most two do. */
    private static List<Mutation> mergeMutations(List<Mutation> mutations) {
        WriteBuffer buffer = new WriteBuffer();
        mutations.forEach(buffer::applyMutation);
        return buffer.getMutations();
    }
}

package io.kopra.client;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The highest position that a client has seen in each recently used group, so that its reads never go backwards.
 *
 * <p>Every response updates it, so it is two flat tables keyed by a 64-bit hash of the group id. When the current table
 * has {@link #MAX_GROUP_COUNT} groups, it replaces the previous one.
 */
final class PositionMemory {
    static final int MAX_GROUP_COUNT = 100_000;

    private static final int MIN_SLOT_COUNT = 1 << 6;
    private static final int MAX_SLOT_COUNT = 1 << 17;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Stands for position 0 in a slot that is in use. */
    private static final long NO_POSITION = -1;

    private final long hashSeed = ThreadLocalRandom.current().nextLong();

    // A slot is a hash and a position, which is 0 if the slot is empty. Collisions use linear probing.
    private long[] currentSlots = new long[2 * MIN_SLOT_COUNT];
    private long[] previousSlots = new long[2 * MIN_SLOT_COUNT];
    private int currentGroupCount;

    /** For each group whose position is being replaced, the highest one that was recorded meanwhile. */
    private final Map<String, Long> replacementPositions = new HashMap<>();

    synchronized void recordPosition(String groupId, long position) {
        if (position == 0) {
            return;
        }
        if (replacementPositions.containsKey(groupId)) {
            replacementPositions.merge(groupId, position, Math::max);
        }
        long hash = computeHash(groupId);
        int index = findSlot(currentSlots, hash);
        if (currentSlots[index + 1] == 0) {
            currentSlots[index] = hash;
            currentSlots[index + 1] = previousSlots[findSlot(previousSlots, hash) + 1];
            currentGroupCount++;
        }
        currentSlots[index + 1] = Math.max(currentSlots[index + 1], position);
        if (currentGroupCount == MAX_GROUP_COUNT) {
            long[] oldestSlots = previousSlots;
            Arrays.fill(oldestSlots, 0);
            previousSlots = currentSlots;
            currentSlots = oldestSlots;
            currentGroupCount = 0;
        } else if (4 * currentGroupCount > currentSlots.length && currentSlots.length < 2 * MAX_SLOT_COUNT) {
            currentSlots = growTable(currentSlots);
        }
    }

    /** Starts to collect the positions that replace a lost one. Returns false if that has begun already. */
    synchronized boolean tryStartReplacement(String groupId) {
        return replacementPositions.putIfAbsent(groupId, 0L) == null;
    }

    /** Replaces the group's position if it is still {@code lostPosition}, and a current read has succeeded since the start. */
    synchronized void finishReplacement(String groupId, long lostPosition, boolean hasCurrentRead) {
        long position = Objects.requireNonNull(replacementPositions.remove(groupId));
        if (!hasCurrentRead || getPosition(groupId) != lostPosition) {
            return;
        }
        long hash = computeHash(groupId);
        for (long[] slots : List.of(currentSlots, previousSlots)) {
            int index = findSlot(slots, hash);
            if (slots[index + 1] != 0) {
                slots[index + 1] = position == 0 ? NO_POSITION : position;
            }
        }
    }

    private static long[] growTable(long[] slots) {
        long[] grownSlots = new long[2 * slots.length];
        for (int index = 0; index < slots.length; index += 2) {
            if (slots[index + 1] != 0) {
                System.arraycopy(slots, index, grownSlots, findSlot(grownSlots, slots[index]), 2);
            }
        }
        return grownSlots;
    }

    /** Turns a read that may lag into one that sees at least the group's known position. */
    Request applyKnownPosition(Request request) {
        Consistency consistency = request.getRead().getConsistency();
        if (consistency != Consistency.SNAPSHOT && consistency != Consistency.AT_LEAST) {
            return request;
        }
        long knownPosition = getPosition(request.getGroupId());
        if (knownPosition
                <= (consistency == Consistency.SNAPSHOT ? 0 : request.getRead().getPosition())) {
            return request;
        }
        Request.Builder builder = request.toBuilder();
        builder.getReadBuilder().setConsistency(Consistency.AT_LEAST).setPosition(knownPosition);
        return builder.build();
    }

    private synchronized long getPosition(String groupId) {
        long hash = computeHash(groupId);
        long position = Math.max(
                currentSlots[findSlot(currentSlots, hash) + 1], previousSlots[findSlot(previousSlots, hash) + 1]);
        return Math.max(0, position);
    }

    private long computeHash(String groupId) {
        long hash = hashSeed;
        for (int index = 0; index < groupId.length(); index++) {
            hash = (hash ^ groupId.charAt(index)) * HASH_MULTIPLIER;
            hash ^= hash >>> 29;
        }
        return hash;
    }

    /** Returns the index of the slot that has {@code hash}, or else of the empty slot where it belongs. */
    private static int findSlot(long[] slots, long hash) {
        int index = (int) (hash >>> 32) & (slots.length - 2);
        while (slots[index + 1] != 0 && slots[index] != hash) {
            index = (index + 2) & (slots.length - 2);
        }
        return index;
    }
}

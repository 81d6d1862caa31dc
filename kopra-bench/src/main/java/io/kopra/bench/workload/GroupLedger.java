package io.kopra.bench.workload;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the generator knows of each of its groups, in 56 bytes a group and without an object for any. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // Ordinals only index an array in memory.
final class GroupLedger {
    private static final int FIELD_COUNT = Field.values().length;
    private static final int CONTENTION_WINDOW_MILLIS = 200;

    enum Field {

        /** The highest count of changes that any answer had. Unlike the position, it is the application's own data. */
        SEQUENCE,
        /** The count of changes that earlier runs left. */
        BASE_SEQUENCE,
        /** The acknowledged changes other than deliveries, and the sum of their hashes. */
        CHANGE_COUNT,
        CHANGE_CHECKSUM,
        /** The deliveries that were acknowledged, to their caller or to the sender who queued them. */
        DELIVERY_COUNT,
        UNKNOWN_CHANGE_COUNT,
        UNKNOWN_DELIVERY_COUNT,
        /** The messages above the first UID and through the second exist, and no transaction is deleting them. */
        DELETED_UID,
        LAST_UID,
        /** 0 until the traffic writes the group. */
        LAST_WRITE_MILLIS
    }

    private final AtomicIntegerArray values;
    /** The highest position that any answer had. A position can exceed the range of an int. */
    private final AtomicLongArray positions;
    /** The sequence number of each mailbox's latest reset. The sequence numbers and UIDs in {@code values} count from it. */
    private final AtomicLongArray resetSequences;

    private final long originNanos = System.nanoTime() - (CONTENTION_WINDOW_MILLIS + 1) * 1_000_000L;

    GroupLedger(int groupCount) {
        values = new AtomicIntegerArray(Math.multiplyExact(groupCount, FIELD_COUNT));
        positions = new AtomicLongArray(groupCount);
        resetSequences = new AtomicLongArray(groupCount);
    }

    long getResetSequence(int group) {
        return resetSequences.get(group);
    }

    void setResetSequence(int group, long sequence) {
        resetSequences.set(group, sequence);
    }

    long getPosition(int group) {
        return positions.get(group);
    }

    void raisePosition(int group, long position) {
        if (positions.get(group) < position) {
            positions.accumulateAndGet(group, position, Math::max);
        }
    }

    int getValue(int group, Field field) {
        return values.get(computeIndex(group, field));
    }

    /** Returns the new value. */
    int addToValue(int group, Field field, int delta) {
        return values.addAndGet(computeIndex(group, field), delta);
    }

    void raiseValue(int group, Field field, long candidate) {
        int index = computeIndex(group, field);
        if (values.get(index) < candidate) {
            values.accumulateAndGet(index, (int) candidate, Math::max);
        }
    }

    /** Returns false if this run or an earlier one may have deleted the delivered message {@code uid}. */
    boolean mustContainMessage(int group, int uid) {
        return uid > Math.max(getValue(group, Field.DELETED_UID), getValue(group, Field.BASE_SEQUENCE));
    }

    /** Notes a write's arrival. Returns whether it is within 200 ms of the previous one. */
    boolean noteWrite(int group, long arrivalNanos) {
        int arrivalMillis = (int) ((arrivalNanos - originNanos) / 1_000_000);
        int previousMillis = values.getAndSet(computeIndex(group, Field.LAST_WRITE_MILLIS), arrivalMillis);
        return arrivalMillis - previousMillis <= CONTENTION_WINDOW_MILLIS;
    }

    private static int computeIndex(int group, Field field) {
        return group * FIELD_COUNT + field.ordinal();
    }
}

package io.kopra.storage.groupstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Keeps each memtable, index view and segment for as long as a snapshot may read it. Readers only count references; all
 * other calls come from the thread that holds the checkpoint lock.
 */
final class Generations {
    private final MemtableMemory memory;
    private final Runnable onProgress;
    private final List<Generation> generations = new ArrayList<>();
    private final List<Checkpoint> checkpoints = new ArrayList<>();

    /** Oldest first. */
    private final List<Memtable> memtables = new CopyOnWriteArrayList<>();

    private volatile Generation current;
    private volatile ReadGate gate = new ReadGate();

    /** {@code onProgress} is called while a wait for running reads advances. */
    Generations(MemtableMemory memory, Runnable onProgress, Generation first) {
        this.onProgress = onProgress;
        this.memory = memory;
        this.current = first;
        registerGeneration(first);
    }

    Generation getCurrent() {
        return current;
    }

    /** Returns the current generation, with a reference that the caller removes. */
    Generation acquireGeneration() {
        while (true) {
            Generation generation = current;
            if (generation.tryAddReference()) {
                return generation;
            }
        }
    }

    /** No memory is freed under a read until it exits the returned gate. */
    ReadGate beginRead() {
        while (true) {
            ReadGate entered = gate;
            if (entered.tryEnterGate()) {
                return entered;
            }
            if (entered.equals(gate)) {
                throw new IllegalStateException("The store is closed");
            }
        }
    }

    void publishGeneration(Generation next) {
        registerGeneration(next);
        Generation previous = current;
        current = next;
        previous.referenceCount().decrementAndGet();
    }

    /** Returns the oldest checkpoint that a snapshot may read. */
    int getOldestCheckpointNumber() {
        return checkpoints.getFirst().number();
    }

    /** Returns whether a snapshot may read {@code segment}. */
    boolean isReadable(Segment segment) {
        return checkpoints.stream().anyMatch(checkpoint -> segment.isInCheckpoint(checkpoint.number()));
    }

    /** Returns the checkpoints that a snapshot may read, oldest first. */
    List<Integer> listCheckpointNumbers() {
        return checkpoints.stream().map(Checkpoint::number).toList();
    }

    /**
     * Frees what no snapshot can read, and spills all but one of the memtables that only old snapshots can.
     *
     * @param spareBytes measures the disk space that a spilled memtable may take
     */
    void reclaimMemory(LongSupplier spareBytes) {
        if (generations.removeIf(generation -> generation.referenceCount().get() == 0)) {
            awaitRunningReads();
        }
        for (Checkpoint checkpoint : List.copyOf(checkpoints)) {
            if (generations.stream()
                    .noneMatch(generation -> generation.checkpoint().equals(checkpoint))) {
                checkpoints.remove(checkpoint);
                checkpoint.view().close();
            }
        }
        int oldMemtableCount = 0;
        for (Memtable memtable : List.copyOf(memtables).reversed()) {
            if (generations.stream().noneMatch(generation -> generation.hasMemtable(memtable))) {
                memtables.remove(memtable);
                memory.retireBlock(memtable.getBlock());
            } else if (!current.hasMemtable(memtable)
                    && isResident(memtable)
                    && ++oldMemtableCount > 1
                    && memtable.getPublishedBytes() <= spareBytes.getAsLong()) {
                spillMemtable(memtable);
            }
        }
        memory.reclaimBlocks(this::awaitRunningReads);
    }

    private void awaitRunningReads() {
        ReadGate previous = gate;
        gate = new ReadGate();
        previous.closeGate(onProgress);
    }

    /** Any thread may call this. */
    long getMemoryBytes() {
        return memory.getSpareBytes()
                + memtables.stream()
                        .filter(Generations::isResident)
                        .mapToLong(memtable -> memtable.getBlock().buffer().capacity())
                        .sum();
    }

    /** Waits for running reads, and frees everything. */
    void closeGenerations() {
        gate.closeGate();
        checkpoints.forEach(checkpoint -> checkpoint.view().close());
        memtables.forEach(memtable -> memory.retireBlock(memtable.getBlock()));
        memtables.clear();
        memory.freeBlocks();
    }

    private void registerGeneration(Generation generation) {
        generations.add(generation);
        if (!checkpoints.contains(generation.checkpoint())) {
            checkpoints.add(generation.checkpoint());
        }
        if (!memtables.contains(generation.active())) {
            memtables.add(generation.active());
        }
    }

    private static boolean isResident(Memtable memtable) {
        return !memtable.getBlock().buffer().isReadOnly();
    }

    private static void spillMemtable(Memtable memtable) {
        try {
            memtable.spillToFile();
        } catch (IOException e) {
            // The memtable stays in memory until the next attempt. A disk that refuses this refuses checkpoints too.
        }
    }
}

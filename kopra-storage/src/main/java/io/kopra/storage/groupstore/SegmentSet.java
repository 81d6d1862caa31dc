package io.kopra.storage.groupstore;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.wal.WalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * Owns the segments, and counts their live bytes. A checkpoint's changes take effect together, or not at all. Any thread
 * may get a segment; all other calls come from the checkpoint.
 */
final class SegmentSet implements Closeable {
    private final WalDirectory directory;
    private final OpenSegments openSegments;
    private final Map<Integer, Segment> segmentsByNumber = new ConcurrentHashMap<>();

    /** Those of the latest checkpoint, oldest first. */
    private final List<Segment> liveSegments = new ArrayList<>();

    private final List<Segment> newSegments = new ArrayList<>();
    private final List<Segment> deadSegments = new ArrayList<>();

    /** Files that an earlier process wrote for a checkpoint that did not become durable, or had yet to delete. */
    private final SortedSet<Integer> orphanNumbers;

    private final AtomicLong remainingNewBytes = new AtomicLong(Long.MAX_VALUE);
    private final LongAdder stepCount = new LongAdder();

    private int lastNumber;
    private volatile long fileBytes;
    private volatile long garbageBytes;

    SegmentSet(WalDirectory directory, long maxOpenFileCount) throws IOException {
        this.openSegments = new OpenSegments(maxOpenFileCount);
        this.directory = directory;
        this.orphanNumbers = Segment.listNumbers(directory);
        this.lastNumber = orphanNumbers.isEmpty() ? 0 : orphanNumbers.last();
    }

    /** Opens the segments that {@code view} lists. */
    void openSegments(IndexStore.View view) throws IOException {
        Map<Integer, SegmentUsage> usages = new LinkedHashMap<>();
        view.scanRange(IndexTable.SEGMENTS, new KeyRange(Keys.EMPTY, Ints.toByteArray(-1)), false, (key, value) -> {
            usages.put(Ints.fromByteArray(key.toByteArray()), SegmentUsage.decodeUsage(value));
            return true;
        });
        for (Map.Entry<Integer, SegmentUsage> entry : usages.entrySet()) {
            String name = Segment.formatName(entry.getKey());
            if (!orphanNumbers.remove(entry.getKey())) {
                throw new DataDamageException("The store is damaged: " + name + " is missing");
            }
            Segment segment = new Segment(directory, openSegments, entry.getKey(), 0);
            segment.usage = entry.getValue();
            segmentsByNumber.put(segment.number, segment);
            liveSegments.add(segment);
            if (segment.getFile().getSizeBytes() < segment.usage.getPaddedFileBytes()) {
                throw new DataDamageException("The store is damaged: " + name + " is truncated");
            }
            openSegments.addFile(segment.getFile());
        }
        updateTotals();
    }

    Segment getSegment(PageRef ref) {
        Segment segment = segmentsByNumber.get(ref.getSegmentNumber());
        if (segment == null) {
            throw RecordCodec.createDamageFailure(ref.address(), "is in a segment that the index does not list");
        }
        return segment;
    }

    WalDirectory getDirectory() {
        return directory;
    }

    boolean hasSegment(PageRef ref) {
        return segmentsByNumber.containsKey(ref.getSegmentNumber());
    }

    List<Segment> getLiveSegments() {
        return Collections.unmodifiableList(liveSegments);
    }

    synchronized Segment createSegment(int checkpointNumber) throws IOException {
        lastNumber = Math.incrementExact(lastNumber);
        Segment segment = new Segment(directory, openSegments, lastNumber, checkpointNumber);
        newSegments.add(segment);
        return segment;
    }

    /** Counts a short step of a checkpoint, to show that it advances. Any thread may call this. */
    void countStep() {
        stepCount.increment();
    }

    long getStepCount() {
        return stepCount.sum();
    }

    /** Sets what the next checkpoint may write. */
    void limitNewBytes(long maxBytes) {
        remainingNewBytes.set(maxBytes);
    }

    /** Called before each write to a new segment. */
    void reserveNewBytes(int byteCount) throws DiskFullException {
        countStep();
        if (remainingNewBytes.addAndGet(-byteCount) < 0) {
            throw new DiskFullException("A checkpoint would take the disk space that cleaning needs");
        }
    }

    /** Lets the file of a complete, synced segment be closed. One checkpoint may write more files than can be open. */
    void releaseFile(Segment segment) throws IOException {
        openSegments.addFile(segment.getFile());
    }

    /** Starts or cancels the erasure of all existing segments. */
    void setNeedsErasure(boolean value) {
        segmentsByNumber.values().forEach(segment -> segment.setNeedsErasure(value));
    }

    int getLastNumber() {
        return lastNumber;
    }

    boolean hasUnerasedFile() {
        return !orphanNumbers.isEmpty() || segmentsByNumber.values().stream().anyMatch(Segment::needsErasure);
    }

    /** Makes the names of the new, synced segments durable, and adds each changed usage to {@code batch}. */
    void prepareChanges(IndexStore.Batch batch, Set<Integer> victimNumbers) throws IOException {
        if (!newSegments.isEmpty()) {
            directory.syncDirectory();
        }
        for (Segment segment : newSegments) {
            batch.writeValue(IndexTable.SEGMENTS, Ints.toByteArray(segment.number), segment.usage.encodeUsage());
        }
        for (Segment segment : liveSegments) {
            SegmentUsage usage = segment.usage.subtractLiveBytes(segment.freedBytes.get());
            boolean isVictim = victimNumbers.contains(segment.number);
            if (usage.liveBytes() < 0 || (isVictim && usage.liveBytes() > 0)) {
                throw new InvariantViolationError("Wrong live size: segmentNumber=%d, isVictim=%b, usage=%s"
                        .formatted(segment.number, isVictim, usage));
            }
            if (!usage.equals(segment.usage)) {
                batch.writeValue(
                        IndexTable.SEGMENTS,
                        Ints.toByteArray(segment.number),
                        usage.liveBytes() == 0 ? null : usage.encodeUsage());
            }
        }
    }

    /** Called once the batch of {@link #prepareChanges} is committed. */
    void commitChanges(int checkpointNumber) throws IOException {
        for (Segment segment : liveSegments) {
            segment.usage = segment.usage.subtractLiveBytes(segment.freedBytes.getAndSet(0));
            if (segment.usage.liveBytes() == 0) {
                segment.endCheckpoint = checkpointNumber;
                deadSegments.add(segment);
            }
        }
        liveSegments.removeIf(segment -> segment.endCheckpoint == checkpointNumber);
        for (Segment segment : newSegments) {
            segmentsByNumber.put(segment.number, segment);
        }
        liveSegments.addAll(newSegments);
        newSegments.clear();
        updateTotals();
    }

    void discardChanges() throws IOException {
        liveSegments.forEach(segment -> segment.freedBytes.set(0));
        while (!newSegments.isEmpty()) {
            newSegments.removeLast().deleteFile();
            countStep();
        }
    }

    /** Deletes the dead segments that are not {@code isNeeded}. A file that a power loss brings back is an orphan. */
    void deleteDeadSegments(Predicate<Segment> isNeeded) throws IOException {
        for (Segment segment : deadSegments.stream().filter(isNeeded.negate()).toList()) {
            deadSegments.remove(segment);
            segmentsByNumber.remove(segment.number);
            segment.deleteFile();
            countStep();
            fileBytes = getFileBytes() - segment.usage.getFileBytes();
        }
    }

    /** Returns the size of the dead segments that the checkpoint {@code checkpointNumber} refers to. */
    long measureDeadBytes(int checkpointNumber) {
        return deadSegments.stream()
                .filter(segment -> segment.isInCheckpoint(checkpointNumber))
                .mapToLong(segment -> segment.usage.getFileBytes())
                .sum();
    }

    void deleteOrphans() throws IOException {
        while (!orphanNumbers.isEmpty()) {
            directory.deleteFile(Segment.formatName(orphanNumbers.removeFirst()));
            countStep();
        }
    }

    long getFileBytes() {
        return fileBytes;
    }

    long getGarbageBytes() {
        return garbageBytes;
    }

    private void updateTotals() {
        fileBytes = segmentsByNumber.values().stream()
                .mapToLong(segment -> segment.usage.getFileBytes())
                .sum();
        garbageBytes = liveSegments.stream()
                .mapToLong(segment -> segment.usage.getGarbageBytes())
                .sum();
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : Iterables.concat(segmentsByNumber.values(), newSegments)) {
            segment.getFile().close();
        }
    }
}

package io.kopra.storage.wal;

import io.kopra.storage.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Owns the segment files. A live segment holds frames that recovery may need; a spare one is ready to be overwritten.
 * The appending thread and the maintenance thread share the pool, and no I/O runs under its lock.
 */
final class SegmentPool implements Closeable {
    private static final ByteBuffer ZEROS = BlockBuffer.allocateBlocks(256 << 10);

    private record LiveSegment(Segment segment, long firstSequence) {}

    private final WalDirectory directory;
    private final WalSettings settings;
    private final List<Segment> allSegments = new ArrayList<>();
    private final List<Segment> spareSegments = new ArrayList<>();
    private final List<LiveSegment> liveSegments = new ArrayList<>();

    /** Segments that are deleted rather than reused, because they may hold data that must be erased. */
    private final Set<Segment> expiredSegments = ConcurrentHashMap.newKeySet();

    private long lastFileNumber;

    SegmentPool(WalDirectory directory, WalSettings settings) {
        this.directory = directory;
        this.settings = settings;
    }

    /** Opens the existing segments as spares, and syncs them: a killed process may have left unsynced writes. */
    List<Segment> openSegments() throws IOException {
        for (String name : directory.listFiles().stream()
                .filter(Segment::isSegmentName)
                .sorted()
                .toList()) {
            lastFileNumber = Math.max(lastFileNumber, Segment.parseFileNumber(name));
            WalFile file = directory.openFile(name);
            Segment segment = new Segment(name, file, file.getSizeBytes() & -WalFile.BLOCK_BYTES);
            allSegments.add(segment);
            if (segment.sizeBytes() == 0) {
                deleteSegment(segment);
            } else {
                file.syncData();
                spareSegments.add(segment);
            }
        }
        return List.copyOf(allSegments);
    }

    /** Makes a segment the last live one. Its first frame must be durable before the next {@link #releaseSegments}. */
    synchronized void markLive(Segment segment, long firstSequence) {
        spareSegments.remove(segment);
        LiveSegment live = new LiveSegment(segment, firstSequence);
        // Recovery has already marked a segment whose torn first frame is now overwritten.
        if (liveSegments.isEmpty() || !liveSegments.getLast().equals(live)) {
            liveSegments.add(live);
        }
    }

    /** Removes and returns a spare that holds {@code frameBytes}, and creates one if there is none. */
    Segment takeSpare(int frameBytes) throws IOException {
        Segment segment = pollSpare(frameBytes);
        return segment != null ? segment : createSegment(Math.max(frameBytes, computeNextSegmentBytes()));
    }

    /** Removes and returns a spare to continue in, if {@code segment} has expired and a spare is ready. */
    @Nullable
    Segment pollReplacement(Segment segment, int frameBytes) {
        return expiredSegments.isEmpty() || !expiredSegments.contains(segment) ? null : pollSpare(frameBytes);
    }

    synchronized void expireSegments() {
        expiredSegments.addAll(allSegments);
    }

    boolean hasExpiredSegments() {
        return !expiredSegments.isEmpty();
    }

    private synchronized List<Segment> removeExpiredSpares() {
        List<Segment> expired =
                spareSegments.stream().filter(expiredSegments::contains).toList();
        spareSegments.removeAll(expired);
        return expired;
    }

    private synchronized @Nullable Segment pollSpare(int frameBytes) {
        Segment segment = spareSegments.stream()
                .filter(spare -> spare.sizeBytes() >= frameBytes && !expiredSegments.contains(spare))
                .max(Comparator.comparingLong(Segment::sizeBytes))
                .orElse(null);
        spareSegments.remove(segment);
        return segment;
    }

    /** Creates a spare if the next rotation would otherwise have to. */
    void prepareSpare() throws IOException {
        for (Segment expired : removeExpiredSpares()) {
            deleteSegment(expired);
        }
        long sizeBytes = computeNextSegmentBytes();
        if (computeSpareBytes() < sizeBytes) {
            addSpare(createSegment(sizeBytes));
        }
    }

    /** Turns the live segments that hold only batches below {@code redoSequence} into spares, or deletes them. */
    void releaseSegments(long redoSequence) throws IOException {
        for (Segment segment = pollObsolete(redoSequence); segment != null; segment = pollObsolete(redoSequence)) {
            if (segment.sizeBytes() > settings.maxSegmentBytes()
                    || computeLiveBytes() + computeSpareBytes() > settings.maxWalBytes() + settings.maxSegmentBytes()) {
                deleteSegment(segment);
            } else {
                addSpare(segment);
            }
        }
    }

    /** Deletes all spares but the next segment, if that frees at least {@code minBytes}. */
    void deleteExcessSpares(long minBytes) throws IOException {
        for (Segment segment : removeExcessSpares(minBytes)) {
            deleteSegment(segment);
        }
    }

    private synchronized List<Segment> removeExcessSpares(long minBytes) {
        List<Segment> excess = new ArrayList<>(spareSegments);
        excess.sort(Comparator.comparingLong(Segment::sizeBytes));
        for (long keptBytes = 0; keptBytes < computeNextSegmentBytes() && !excess.isEmpty(); ) {
            keptBytes += excess.removeLast().sizeBytes();
        }
        if (excess.stream().mapToLong(Segment::sizeBytes).sum() < minBytes) {
            return List.of();
        }
        spareSegments.removeAll(excess);
        return excess;
    }

    synchronized long computeExcessBytes() {
        return computeLiveBytes() + computeSpareBytes() - 2L * settings.maxSegmentBytes();
    }

    synchronized long computeLargestSpareBytes() {
        return spareSegments.stream().mapToLong(Segment::sizeBytes).max().orElse(0);
    }

    synchronized boolean canRelease(long redoSequence) {
        return liveSegments.size() > 1 && liveSegments.get(1).firstSequence() <= redoSequence;
    }

    private synchronized @Nullable Segment pollObsolete(long redoSequence) {
        return canRelease(redoSequence) ? liveSegments.removeFirst().segment() : null;
    }

    private synchronized void addSpare(Segment segment) {
        spareSegments.add(segment);
    }

    synchronized long computeLiveBytes() {
        return liveSegments.stream()
                .mapToLong(live -> live.segment().sizeBytes())
                .sum();
    }

    synchronized long computeSpareBytes() {
        return spareSegments.stream().mapToLong(Segment::sizeBytes).sum();
    }

    private long computeNextSegmentBytes() {
        return Math.clamp(computeLiveBytes(), settings.minSegmentBytes(), settings.maxSegmentBytes());
    }

    /** Writes every block, so that later writes need neither space nor metadata, unless the file system copies on write. */
    private Segment createSegment(long sizeBytes) throws IOException {
        String name = Segment.formatName(allocateFileNumber());
        Segment segment = new Segment(name, directory.openFile(name), sizeBytes);
        synchronized (this) {
            allSegments.add(segment);
        }
        try {
            for (long offset = 0; offset < sizeBytes; offset += ZEROS.capacity()) {
                segment.file().writeBlocks(offset, ZEROS.slice(0, (int)
                        Math.min(ZEROS.capacity(), sizeBytes - offset)));
            }
            segment.file().syncData();
            directory.syncDirectory();
        } catch (DiskFullException e) {
            deleteSegment(segment);
            throw e;
        }
        return segment;
    }

    private synchronized long allocateFileNumber() {
        return ++lastFileNumber;
    }

    /** Needs no directory sync: a segment that a power loss brings back holds only obsolete frames. */
    private void deleteSegment(Segment segment) throws IOException {
        synchronized (this) {
            allSegments.remove(segment);
        }
        segment.file().close();
        directory.deleteFile(segment.name());
        expiredSegments.remove(segment);
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : allSegments) {
            segment.file().close();
        }
    }
}

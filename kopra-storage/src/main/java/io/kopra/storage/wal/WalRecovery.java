package io.kopra.storage.wal;

import io.kopra.core.proto.WalBatch;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.wal.WriteAheadLog.BatchConsumer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Follows the chain of frames to its end. At most one frame is unsynced at any time, so the first invalid frame is a
 * torn end unless a header with a higher frame number exists, which proves that it had been synced.
 */
final class WalRecovery {
    private record UsedSegment(Segment segment, FrameHeader firstHeader) {}

    private final SegmentPool pool;
    private final SegmentReader reader;
    private final long redoSequence;
    private final BatchConsumer consumer;

    WalRecovery(SegmentPool pool, SegmentReader reader, long redoSequence, BatchConsumer consumer) {
        this.pool = pool;
        this.reader = reader;
        this.redoSequence = redoSequence;
        this.consumer = consumer;
    }

    /** Passes the batches from {@code redoSequence} on to the consumer, and marks their segments as live. */
    LogEnd recoverLog() throws IOException {
        List<UsedSegment> usedSegments = new ArrayList<>();
        List<Segment> headerlessSegments = new ArrayList<>();
        for (Segment segment : pool.openSegments()) {
            FrameHeader header = reader.readHeader(segment, 0);
            if (header == null) {
                headerlessSegments.add(segment);
            } else {
                usedSegments.add(new UsedSegment(segment, header));
            }
        }
        usedSegments.sort(Comparator.comparingLong(used -> used.firstHeader().frameNumber()));

        LogEnd end = usedSegments.isEmpty() ? LogEnd.EMPTY : replaySegments(selectLiveSegments(usedSegments));
        if (end.segment() != null) {
            checkNoLaterFrame(end.segment(), end.offset(), end);
        }
        for (Segment segment : headerlessSegments) {
            checkNoLaterFrame(segment, 0, end);
        }
        return end;
    }

    private List<UsedSegment> selectLiveSegments(List<UsedSegment> usedSegments) {
        for (int index = usedSegments.size() - 1; index >= 0; index--) {
            if (usedSegments.get(index).firstHeader().firstSequence() <= redoSequence) {
                return usedSegments.subList(index, usedSegments.size());
            }
        }
        throw new DataDamageException("The WAL starts at batch %d, but the store needs it from batch %d"
                .formatted(usedSegments.getFirst().firstHeader().firstSequence(), redoSequence));
    }

    private LogEnd replaySegments(List<UsedSegment> liveSegments) throws IOException {
        FrameHeader firstHeader = liveSegments.getFirst().firstHeader();
        LogEnd end = new LogEnd(null, 0, firstHeader.frameNumber(), firstHeader.firstSequence());
        for (UsedSegment live : liveSegments) {
            if (!end.isContinuedBy(live.firstHeader())) {
                throw describeDamage(end, live.segment(), live.firstHeader());
            }
            pool.markLive(live.segment(), end.nextSequence());
            end = replayFrames(live.segment(), end.moveToSegment(live.segment()));
        }
        return end;
    }

    private LogEnd replayFrames(Segment segment, LogEnd start) throws IOException {
        LogEnd end = start;
        while (true) {
            FrameHeader header = reader.readHeader(segment, end.offset());
            if (header == null || !end.isContinuedBy(header)) {
                return end;
            }
            List<WalBatch> batches = reader.readBatches(segment, end.offset(), header);
            if (batches == null) {
                return end;
            }
            for (int index = 0; index < batches.size(); index++) {
                if (header.firstSequence() + index >= redoSequence) {
                    consumer.acceptBatch(header.firstSequence() + index, batches.get(index));
                }
            }
            end = end.skipFrame(header);
        }
    }

    private void checkNoLaterFrame(Segment segment, long startOffset, LogEnd end) throws IOException {
        for (long offset = startOffset; offset < segment.sizeBytes(); offset += WalFile.BLOCK_BYTES) {
            FrameHeader header = reader.readHeader(segment, offset);
            if (header != null && header.frameNumber() > end.nextFrameNumber()) {
                throw describeDamage(end, segment, header);
            }
        }
    }

    private static DataDamageException describeDamage(LogEnd end, Segment laterSegment, FrameHeader laterHeader) {
        return new DataDamageException(
                "WAL frame %d (from batch %d) is corrupt or missing, and frame %d in %s shows that it was synced"
                        .formatted(
                                end.nextFrameNumber(),
                                end.nextSequence(),
                                laterHeader.frameNumber(),
                                laterSegment.name()));
    }
}

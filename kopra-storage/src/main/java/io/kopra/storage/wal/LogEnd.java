package io.kopra.storage.wal;

import org.jspecify.annotations.Nullable;

/**
 * Where the next frame goes, and how it is numbered.
 *
 * @param segment null if the log has no frame yet
 */
record LogEnd(@Nullable Segment segment, long offset, long nextFrameNumber, long nextSequence) {
    static final LogEnd EMPTY = new LogEnd(null, 0, 1, 1);

    LogEnd moveToSegment(Segment nextSegment) {
        return new LogEnd(nextSegment, 0, nextFrameNumber, nextSequence);
    }

    LogEnd skipFrame(FrameHeader header) {
        return new LogEnd(
                segment,
                offset + FrameHeader.computeFrameBytes(header.payloadBytes()),
                nextFrameNumber + 1,
                nextSequence + header.batchCount());
    }

    boolean isContinuedBy(FrameHeader header) {
        return header.frameNumber() == nextFrameNumber && header.firstSequence() == nextSequence;
    }
}

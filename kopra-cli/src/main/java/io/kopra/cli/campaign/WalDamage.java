package io.kopra.cli.campaign;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Damages the WAL of a stopped node. docs/storage.md has the format. */
final class WalDamage {
    private static final int BLOCK_BYTES = 4096;
    private static final int LOG_ID_OFFSET = 12;
    private static final int FRAME_NUMBER_OFFSET = 8;

    private record FrameStart(Path file, long offset, long frameNumber) {}

    private WalDamage() {}

    /** Inverts one bit in the header of the frame with the highest number, which recovery then takes for a torn write. */
    static void damageLastFrame(Path dataDirectory) throws IOException {
        FrameStart last = findLastFrame(dataDirectory.resolve("data/wal"));
        try (RandomAccessFile file = new RandomAccessFile(last.file().toFile(), "rw")) {
            file.seek(last.offset() + FRAME_NUMBER_OFFSET);
            file.writeLong(last.frameNumber() ^ 1);
        }
    }

    private static FrameStart findLastFrame(Path walDirectory) throws IOException {
        long logId = ByteBuffer.wrap(Files.readAllBytes(walDirectory.resolve("log-id")))
                .getLong(LOG_ID_OFFSET);
        List<FrameStart> frames = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(walDirectory)) {
            ByteBuffer blocks = ByteBuffer.wrap(Files.readAllBytes(file));
            for (int offset = 0; offset + BLOCK_BYTES <= blocks.limit(); offset += BLOCK_BYTES) {
                if (blocks.getLong(offset) == logId) {
                    frames.add(new FrameStart(file, offset, blocks.getLong(offset + FRAME_NUMBER_OFFSET)));
                }
            }
        }
        return frames.stream()
                .max(Comparator.comparingLong(FrameStart::frameNumber))
                .orElseThrow(() -> new IOException("The WAL in %s has no frame".formatted(walDirectory)));
    }
}

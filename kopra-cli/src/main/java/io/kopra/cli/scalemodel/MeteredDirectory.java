package io.kopra.cli.scalemodel;

import io.kopra.storage.FileRange;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Reports each read and write to {@code meter}. The meter's delay replaces each sync, so the files do not survive a power loss. */
record MeteredDirectory(WalDirectory directory, IoMeter meter) implements WalDirectory {
    @Override
    public List<String> listFiles() throws IOException {
        return directory.listFiles();
    }

    @Override
    public WalFile openFile(String name) throws IOException {
        return new MeteredFile(directory.openFile(name), meter);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        directory.deleteFile(name);
    }

    @Override
    public void syncDirectory() {
        meter.simulateSync();
    }

    @Override
    public void readRanges(List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        IoMeter.PendingRead read = meter.startReads(ranges.size());
        directory.readRanges(
                ranges.stream()
                        .map(range ->
                                new FileRange(((MeteredFile) range.file()).file(), range.offset(), range.sizeBytes()))
                        .toList(),
                sink);
        meter.finishReads(read);
    }

    private record MeteredFile(WalFile file, IoMeter meter) implements WalFile {
        @Override
        public long getSizeBytes() throws IOException {
            return file.getSizeBytes();
        }

        @Override
        public void readBlocks(long offset, ByteBuffer target) throws IOException {
            IoMeter.PendingRead read = meter.startReads(1);
            file.readBlocks(offset, target);
            meter.finishReads(read);
        }

        @Override
        public void writeBlocks(long offset, ByteBuffer source) throws IOException {
            meter.countWrite(source.remaining());
            file.writeBlocks(offset, source);
        }

        @Override
        public void syncData() {
            meter.simulateSync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}

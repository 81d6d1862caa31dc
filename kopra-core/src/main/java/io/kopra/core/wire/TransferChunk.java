package io.kopra.core.wire;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CopiedRecords;
import io.kopra.core.proto.GroupRecord;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Records that carry groups to another node, in a shard copy or a snapshot. The sender compresses them once, and the same
 * frame crosses the network and goes to the receiver's WAL. Encoding and decoding are too slow for the event loop.
 *
 * @param sizeBytes the size of the records before compression
 */
public record TransferChunk(ByteString frame, List<GroupRecord> records, int sizeBytes) {
    private static final int MAX_HEADER_BYTES = 18;

    public static ByteString encodeFrame(List<GroupRecord> records) {
        return Compression.compressBytes(SharingOutput.encodeMessage(
                CopiedRecords.newBuilder().addAllRecords(records).build()));
    }

    /** The caller must know that {@code frame} is intact. */
    public static TransferChunk decodeFrame(ByteString frame) {
        ByteString encoded = Compression.decompressBytes(frame);
        return new TransferChunk(
                frame,
                StoredMessages.parseMessage(CopiedRecords.parser(), encoded).getRecordsList(),
                encoded.size());
    }

    /** Returns the size of the records in an intact {@code frame}, without decoding them. */
    public static long measureRecords(ByteString frame) {
        return Zstd.getFrameContentSize(
                frame.substring(0, Math.min(frame.size(), MAX_HEADER_BYTES)).toByteArray());
    }

    public static int computeChecksum(ByteString frame) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}

package io.kopra.mailstore;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.kopra.api.ReadTransaction;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import io.kopra.mailstore.proto.UidInterval;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads and updates the bitmaps of {@link Tables#UID_BLOCKS}. */
public final class UidBlocks {
    public static final long MAX_UID = 0xFFFF_FFFFL;
    public static final UidInterval ALL_UIDS =
            UidInterval.newBuilder().setFirst(1).setLast(MAX_UID).build();

    private static final int UIDS_PER_BLOCK = 1_024;

    private UidBlocks() {}

    /** Returns the UIDs in {@code interval} whose bit is set in {@code bitmap}, in ascending order. */
    public static LongStream streamUids(
            ReadTransaction transaction, long folderId, UidInterval interval, Function<UidBlock, ByteString> bitmap) {
        Selection blocks = Selection.matchPrefix(folderId)
                .withMin(computeFirstUid(interval.getFirst()))
                .withMax(interval.getLast());
        return Streams.stream(Tables.UID_BLOCKS.iterateRows(transaction, blocks))
                .flatMapToLong(block ->
                        decodeBitmap(bitmap.apply(block)).stream().mapToLong(index -> block.getFirstUid() + index))
                .filter(uid -> interval.getFirst() <= uid && uid <= interval.getLast());
    }

    static long computeFirstUid(long uid) {
        return uid - uid % UIDS_PER_BLOCK;
    }

    static void updateBlock(UidBlock.Builder block, StoredMessage message, boolean isPresent) {
        int index = (int) (message.getUid() - block.getFirstUid());
        List<String> flags = message.getFlagsList();
        block.setPresent(setBit(block.getPresent(), index, isPresent));
        block.setUnseen(setBit(block.getUnseen(), index, isPresent && !flags.contains(FlagNames.SEEN)));
        block.setDeleted(setBit(block.getDeleted(), index, isPresent && flags.contains(FlagNames.DELETED)));
    }

    private static ByteString setBit(ByteString bitmap, int index, boolean value) {
        BitSet bits = decodeBitmap(bitmap);
        bits.set(index, value);
        return ByteString.copyFrom(bits.toByteArray());
    }

    private static BitSet decodeBitmap(ByteString bitmap) {
        return BitSet.valueOf(bitmap.asReadOnlyByteBuffer());
    }
}

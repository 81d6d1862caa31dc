package io.kopra.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.ThreadMXBean;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.RowRange;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.wire.TransferChunk;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Fuzzes the checks of a chunk of rows. */
@Timeout(60)
class RowChunksTest {
    private static final String GROUP_ID = "group";
    private static final int SEED_COUNT = 20_000;
    private static final int MAX_ALLOCATED_BYTES = 256 << 10;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void refusesCorruptChunkUnlessItsRowsAndRangeAreIntact() {
        int refusalCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            CopyChunk original = createChunk(random);
            assertThat(decodeChunk(original.toByteString())).as("seed=%d", seed).isNotNull();
            CopyChunk decoded = decodeWithinMemoryLimit(corruptBytes(original.toByteString(), random), seed);
            if (decoded == null) {
                refusalCount++;
            } else {
                assertThat(listRowFields(decoded)).as("seed=%d", seed).isEqualTo(listRowFields(original));
            }
        }
        assertThat(refusalCount).isStrictlyBetween(SEED_COUNT / 2, SEED_COUNT);
    }

    @Test
    void acceptsCorruptEffectsWithAValidChecksumOnlyIfTheyApplyWithinTheRange() throws InvalidProtocolBufferException {
        int refusalCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            CopyChunk original = createChunk(random);
            ByteString effects = corruptBytes(
                    TransferChunk.decodeFrame(original.getRecords())
                            .records()
                            .getFirst()
                            .getSnapshotEffects(0),
                    random);
            CopyChunk forged = encodeChunk(original.getRowRanges(0), effects);
            if (decodeWithinMemoryLimit(forged.toByteString(), seed) == null) {
                refusalCount++;
                continue;
            }
            List<Mutation> mutations = Effects.parseFrom(effects).getMutationsList();
            KeyRange range = mutations.getFirst().getDeleteRange();
            assertThat(List.of(range.getStart(), range.getEnd()))
                    .as("seed=%d", seed)
                    .containsExactly(
                            original.getRowRanges(0).getStartKey(),
                            original.getRowRanges(0).getNextKey().isEmpty()
                                    ? StoreKeys.GROUP_END
                                    : original.getRowRanges(0).getNextKey());
            assertThat(mutations.stream().skip(1))
                    .as("seed=%d", seed)
                    .allMatch(mutation -> mutation.hasPut()
                            && compareKeys(mutation.getPut().getKey(), range.getStart()) >= 0
                            && compareKeys(mutation.getPut().getKey(), range.getEnd()) < 0);
        }
        assertThat(refusalCount).isStrictlyBetween(SEED_COUNT / 2, SEED_COUNT);
    }

    /** Returns null if the chunk is refused. Only the second of two runs is measured, since the first loads classes. */
    private @Nullable CopyChunk decodeWithinMemoryLimit(ByteString bytes, int seed) {
        var _ = decodeChunk(bytes);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        CopyChunk chunk = decodeChunk(bytes);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .as("seed=%d", seed)
                .isLessThan(MAX_ALLOCATED_BYTES);
        return chunk;
    }

    private static @Nullable CopyChunk decodeChunk(ByteString bytes) {
        try {
            CopyChunk chunk = CopyChunk.parseFrom(bytes);
            return ChunkReceiver.isIntact(chunk)
                            && RowChunks.matchesRanges(
                                    TransferChunk.decodeFrame(chunk.getRecords())
                                            .records(),
                                    chunk.getRowRangesList())
                    ? chunk
                    : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static CopyChunk createChunk(SplittableRandom random) {
        int firstIndex = random.nextInt(100);
        int endIndex = firstIndex + random.nextInt(1, 20);
        RowRange.Builder range = RowRange.newBuilder()
                .setPosition(random.nextInt(1_000))
                .setStartKey(random.nextBoolean() ? ByteString.EMPTY : createKey(firstIndex))
                .setNextKey(random.nextBoolean() ? ByteString.EMPTY : createKey(endIndex));
        List<Mutation> puts = IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> Mutations.createPut(createKey(index), createBytes(random.nextInt(20), random)))
                .toList();
        ByteString endKey = range.getNextKey().isEmpty() ? StoreKeys.GROUP_END : range.getNextKey();
        Effects effects = Effects.newBuilder()
                .addMutations(Mutations.createDeleteRange(KeyRanges.createRange(range.getStartKey(), endKey)))
                .addAllMutations(puts)
                .build();
        return encodeChunk(range.build(), effects.toByteString());
    }

    private static CopyChunk encodeChunk(RowRange range, ByteString effects) {
        ByteString frame = TransferChunk.encodeFrame(List.of(RowChunks.createRecord(GROUP_ID, effects)));
        return CopyChunk.newBuilder()
                .setRecords(frame)
                .setChecksum(TransferChunk.computeChecksum(frame))
                .addRowRanges(range)
                .build();
    }

    /** Replaces up to three ranges, each with nothing, random bytes, or a varint that announces 2 GiB. */
    private static ByteString corruptBytes(ByteString original, SplittableRandom random) {
        ByteString bytes = original;
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            int start = random.nextInt(bytes.size() + 1);
            int end = random.nextInt(8) == 0 ? bytes.size() : Math.min(bytes.size(), start + random.nextInt(3));
            ByteString replacement =
                    random.nextInt(8) == 0 ? ByteString.fromHex("ffffffff07") : createBytes(random.nextInt(3), random);
            bytes = bytes.substring(0, start).concat(replacement).concat(bytes.substring(end));
        }
        return bytes;
    }

    private static List<ByteString> listRowFields(CopyChunk chunk) {
        return List.of(
                chunk.getRowRanges(0).getStartKey(), chunk.getRowRanges(0).getNextKey(), chunk.getRecords());
    }

    private static int compareKeys(ByteString left, ByteString right) {
        return Arrays.compareUnsigned(left.toByteArray(), right.toByteArray());
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFromUtf8("key-%03d".formatted(index));
    }

    private static ByteString createBytes(int byteCount, SplittableRandom random) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}

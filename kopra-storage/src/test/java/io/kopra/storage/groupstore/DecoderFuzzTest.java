package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Effects;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Gives each decoder damaged input that no checksum has filtered. It must decode that, or fail with its own exception. */
class DecoderFuzzTest {
    private static final int TRIAL_COUNT = Integer.getInteger("trialCount", 5_000);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodesOrRejectsRecords() {
        byte[] content = "header body ".repeat(40).getBytes(StandardCharsets.UTF_8);
        ByteBuffer record = new RecordCodec().encodeRecord(content, content.length);
        fuzzDecoder(
                Keys.copyBytes(record, 0, record.limit()),
                DataDamageException.class,
                input -> RecordCodec.decodeRecord(ByteBuffer.wrap(input), 0));
    }

    @Test
    void decodesOrRejectsPages() {
        byte[] content = {0, 3, 0, 15, 0, 19, 0, 16, 0, 21, 0, 18, 0, 21, 2, 'a', 'b', 'b', 'c', 'x', 'y'};
        fuzzDecoder(content, DataDamageException.class, input -> {
            ByteBuffer record = new RecordCodec().encodeRecord(input, input.length);
            Page page = new Page(
                    new PinnedBytes(PageReader.decodePage(record, new PageRef(0, record.limit(), input.length, 0, 0))));
            for (int index = 0; index < page.getEntryCount(); index++) {
                page.readValue(index, Keys::copyBytes);
                page.searchKey(page.copyKey(index));
            }
        });
    }

    @Test
    void decodesOrRejectsSummaries() throws IOException {
        SegmentSummary summary = new SegmentSummary();
        summary.addPage(new GroupKey(new byte[10]), null);
        summary.addPage(new GroupKey(new byte[12]), new byte[5]);
        fuzzDecoder(
                summary.encodeSummary(),
                DataDamageException.class,
                input -> SegmentSummary.collectKeys(ByteBuffer.wrap(input), createMemtable(), Integer.MAX_VALUE));
    }

    @Test
    void decodesOrRejectsIndexValues() {
        fuzzDecoder(new byte[2 * PageRef.LEGACY_BYTES], DataDamageException.class, GroupRoot::decodeRoot);
        PageRef delta = new PageRef(1, 2, 3, PageRef.DELTA_LEVEL, 0, 0, 1, new byte[5]);
        fuzzDecoder(
                new GroupRoot(List.of(delta, delta), new PageRef(1, 2, 3, 0, 1).moveToAddress(2)).encodeRoot(),
                DataDamageException.class,
                GroupRoot::decodeRoot);
        fuzzDecoder(
                new SegmentUsage(1, 2, 3, 4, 5).encodeUsage(),
                DataDamageException.class,
                input -> SegmentUsage.decodeUsage(ByteString.copyFrom(input)));
    }

    @Test
    void decodesOrRejectsEffects() {
        ByteString key = ByteString.copyFromUtf8("key");
        Effects.Builder effects = Effects.newBuilder()
                .addMutations(Mutations.createPut(key, key))
                .addMutations(Mutations.createDelete(key));
        effects.addMutationsBuilder().getDeleteRangeBuilder().setEnd(key);
        fuzzDecoder(
                effects.build().toByteArray(),
                InvariantViolationError.class,
                input -> new MemtableWriter(createMemtable())
                        .applyWrites(List.of(new StoreWrite.ApplyEffects(key, ByteString.copyFrom(input)))));
    }

    private void fuzzDecoder(byte[] validInput, Class<? extends Throwable> failureType, Consumer<byte[]> decoder) {
        decoder.accept(validInput);
        int failureCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            byte[] input =
                    Arrays.copyOf(validInput, validInput.length + (random.nextBoolean() ? 0 : random.nextInt(-8, 9)));
            for (int count = random.nextInt(4); count > 0; count--) {
                input[random.nextInt(input.length)] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
            }
            Throwable failure = catchThrowable(() -> decoder.accept(input));
            if (failure != null) {
                assertThat(failure).isInstanceOf(failureType);
                failureCount++;
            }
        }
        assertThat(failureCount).isBetween(1, TRIAL_COUNT - 1);
    }

    private static Memtable createMemtable() {
        return new Memtable(new MemtableMemory(MemorySource.HEAP, 1 << 10), 0);
    }
}

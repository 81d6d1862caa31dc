package io.kopra.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final GroupSet groups = GroupSet.createShare("g", 300_010, 1, 3, 5);

    @Test
    void sendsThirtyPercentToBusyGroupsAtAllHomes() {
        BurstyChooser chooser = new BurstyChooser(groups, random, 1_000);
        int[] busyChoices = IntStream.generate(chooser::chooseGroup)
                .limit(100_000)
                .filter(groups::isBusy)
                .toArray();
        assertThat(busyChoices.length).isBetween(29_000, 31_000);
        assertThat(IntStream.of(busyChoices).map(groups::getHome).distinct()).hasSize(5);
        assertThat(IntStream.of(busyChoices).limit(300).distinct().count())
                .as("groups in one second")
                .isLessThan(80);
    }

    @Test
    void drawsMailboxSizesAroundMedian() {
        int[] sizes = IntStream.range(0, 10_001)
                .map(group -> MailWorkload.drawMessageCount(250, false, groups.createRandom(1, group)))
                .sorted()
                .toArray();
        assertThat(sizes[5_000]).isBetween(240, 260);
        assertThat(MailWorkload.drawMessageCount(2, true, random)).isGreaterThanOrEqualTo(50);
    }

    @Test
    void limitsCompressibility() throws IOException {
        assertThat(computeCompressionRatio(
                        () -> Payloads.createMail(random.nextLong()).getBody()))
                .isBetween(1.8, 2.0);
        assertThat(computeCompressionRatio(() -> Payloads.createRandomRow(random.nextLong(), 64)))
                .isLessThanOrEqualTo(1.0);
    }

    private static double computeCompressionRatio(Supplier<ByteString> payloads) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        double byteCount = 0;
        try (DeflaterOutputStream stream = new DeflaterOutputStream(compressed)) {
            for (int index = 0; index < 100; index++) {
                ByteString payload = payloads.get();
                payload.writeTo(stream);
                byteCount += payload.size();
            }
        }
        return byteCount / compressed.size();
    }
}

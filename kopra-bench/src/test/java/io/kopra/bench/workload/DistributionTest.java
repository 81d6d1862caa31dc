package io.kopra.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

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
    private final GroupSet groups = GroupSet.createShare("g", 300_010, 1, 3, new Homes.Even(5));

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
    void givesTheLargeSiteItsShareOfAllGroupsAndOfBusyGroups() {
        GroupSet unevenGroups = GroupSet.createShare("g", 1_000_000, 0, 1, new Homes.Uneven(5, 2, 0.31));
        for (int stride : new int[] {1, 100}) {
            int[] groupCounts = new int[5];
            IntStream.range(0, 10_000).forEach(index -> groupCounts[unevenGroups.getHome(index * stride)]++);
            for (int site = 0; site < 5; site++) {
                assertThat(groupCounts[site]).isCloseTo(site == 2 ? 3_100 : 1_725, within(150));
            }
        }
    }

    @Test
    void drawsBodySizesWithMedianOf4KiBAndMeanOf40KiB() {
        int[] sizes = random.longs(50_001)
                .mapToInt(seed -> MailVariant.BODIES.createMail(seed).getBody().size())
                .sorted()
                .toArray();
        assertThat(sizes[25_000]).isBetween(3_900, 4_300);
        assertThat(IntStream.of(sizes).average().orElseThrow()).isBetween(39_000.0, 43_000.0);
    }

    @Test
    void limitsCompressibility() throws IOException {
        assertThat(computeCompressionRatio(
                        () -> Payloads.createMail(random.nextLong()).getBody()))
                .isBetween(1.8, 2.0);
        assertThat(computeCompressionRatio(
                        () -> MailVariant.BODIES.createMail(random.nextLong()).getBody()))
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

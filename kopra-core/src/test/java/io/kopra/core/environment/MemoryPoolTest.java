package io.kopra.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.NodeSettings.Capacity;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPoolTest {
    private static final Capacity SMALLEST_CAPACITY = Capacity.computeForHeap(345 << 20);

    @ParameterizedTest
    @ValueSource(longs = {345, 1024, 2765, 31 << 10})
    void accountsWithinTheirLimitsFitTheHeapAndKeepTheirReserves(long heapMib) {
        MemoryPool pool = new MemoryPool(Capacity.computeForHeap(heapMib << 20));
        List<MemoryAccount> accounts =
                Stream.of(MemoryUse.values()).map(pool::getAccount).toList();
        SplittableRandom random = new SplittableRandom(heapMib);
        for (int step = 0; step < 5_000; step++) {
            MemoryAccount account = accounts.get(random.nextInt(accounts.size()));
            account.setUsedBytes(
                    random.nextBoolean() ? account.getLimitBytes() : random.nextLong(account.getLimitBytes()));

            assertThat(accounts.stream().mapToLong(MemoryAccount::getUsedBytes).sum())
                    .isLessThanOrEqualTo(pool.getMaxBytes());
            assertThat(accounts).allMatch(other -> other.getLimitBytes() >= other.getMaxBytes() / 16);
        }
        assertThat(pool.getMaxBytes()).isLessThan((heapMib << 20) * 6 / 10);
    }

    /** A node of 512 MiB has this heap. Frames that are being decoded and the jobs of workers are outside the pool. */
    @Test
    void leavesAQuarterOfASmallHeapFree() {
        long heapBytes = 222 << 20;

        assertThat(new MemoryPool(Capacity.computeForHeap(heapBytes)).getMaxBytes())
                .isLessThan(heapBytes * 3 / 4);
    }

    @Test
    void eachAccountReachesItsMaximumBesideAFullRedoWindow() {
        MemoryPool pool = new MemoryPool(SMALLEST_CAPACITY);
        MemoryAccount redoWindow = pool.getAccount(MemoryUse.REDO_WINDOW);
        redoWindow.setUsedBytes(redoWindow.getMaxBytes());

        assertThat(Stream.of(MemoryUse.values()).filter(use -> use != MemoryUse.UNSENT_FRAMES))
                .allMatch(use -> pool.getAccount(use).getLimitBytes()
                        == pool.getAccount(use).getMaxBytes());
    }

    @Test
    void overdraftLowersTheOtherLimitsUntilItIsReleased() {
        MemoryPool pool = new MemoryPool(SMALLEST_CAPACITY);
        MemoryAccount calls = pool.getAccount(MemoryUse.CALLS);

        pool.getAccount(MemoryUse.UNSENT_FRAMES).addBytes(pool.getMaxBytes());
        assertThat(calls.getLimitBytes()).isEqualTo(calls.getMaxBytes() / 16);
        assertThat(calls.isExhausted()).isFalse();

        pool.getAccount(MemoryUse.UNSENT_FRAMES).addBytes(-pool.getMaxBytes());
        assertThat(calls.getLimitBytes()).isEqualTo(calls.getMaxBytes());
    }

    @Test
    void fullTransfersLeaveSharedMemoryToRequests() {
        MemoryPool pool = new MemoryPool(SMALLEST_CAPACITY);
        Stream.of(MemoryUse.values())
                .filter(use -> use.category == MemoryUse.Category.TRANSFERS)
                .map(pool::getAccount)
                .forEach(account -> account.setUsedBytes(account.getLimitBytes()));

        MemoryAccount calls = pool.getAccount(MemoryUse.CALLS);
        assertThat(calls.getLimitBytes()).isGreaterThan(calls.getMaxBytes() / 2);
    }
}

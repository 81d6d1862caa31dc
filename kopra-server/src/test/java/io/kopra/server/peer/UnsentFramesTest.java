package io.kopra.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.junit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnsentFramesTest {
    private static final class TestLink implements UnsentFrames.Link {
        long queuedBytes;

        @Override
        public long countQueuedBytes() {
            return queuedBytes;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public void discardFrames() {
            queuedBytes = 0;
        }
    }

    private final MemoryPool pool = new MemoryPool(Capacity.computeForHeap(512 << 20));
    private final MemoryAccount account = pool.getAccount(MemoryUse.UNSENT_FRAMES);
    private long nowNanos;
    private final UnsentFrames frames = new UnsentFrames(account, () -> nowNanos);
    private final List<TestLink> slowLinks =
            Stream.generate(TestLink::new).limit(8).toList();

    @Test
    void slowLinksThatSendInTurnLeaveTheLastQuarterToAPromptOne() {
        slowLinks.forEach(this::tryQueueFrame);
        nowNanos += Duration.ofSeconds(5).toNanos();

        for (TestLink link : slowLinks) {
            link.queuedBytes = 0;
            tryQueueFrame(link);
        }

        assertThat(tryQueueFrame(new TestLink())).isTrue();
    }

    @Test
    void linkThatWasSlowLongAgoIsPromptAgain() {
        TestLink recoveredLink = new TestLink();
        tryQueueFrame(recoveredLink);
        slowLinks.subList(0, 6).forEach(this::tryQueueFrame);
        nowNanos += Duration.ofSeconds(5).toNanos();
        recoveredLink.queuedBytes = 0;
        assertThat(tryQueueFrame(recoveredLink)).isFalse();

        nowNanos += Duration.ofSeconds(10).toNanos();

        assertThat(tryQueueFrame(recoveredLink)).isTrue();
    }

    @Test
    void linksThatHaveJustBecomeSlowLeaveTheLastQuarterToAPromptOne() {
        slowLinks.forEach(this::tryQueueFrame);
        nowNanos += Duration.ofSeconds(5).toNanos();

        assertThat(tryQueueFrame(new TestLink()))
                .as("the admission of the prompt link's frame")
                .isTrue();
        assertThat(slowLinks).filteredOn(link -> link.queuedBytes == 0).containsExactly(slowLinks.get(6));
    }

    @Test
    void discardsNoFrameOfALinkThatMayStillBePrompt() {
        slowLinks.forEach(this::tryQueueFrame);
        nowNanos += Duration.ofSeconds(1).toNanos();

        assertThat(tryQueueFrame(new TestLink())).isFalse();
        assertThat(slowLinks).allMatch(link -> link.queuedBytes > 0);
    }

    @Test
    @KnownBug(name = "pool_admits_one_item_more", failure = "the used bytes of the pool")
    void framesDoNotOverdrawThePool() {
        Stream.of(MemoryUse.values())
                .filter(use -> use != MemoryUse.UNSENT_FRAMES)
                .map(pool::getAccount)
                .forEach(otherAccount -> otherAccount.setUsedBytes(otherAccount.getLimitBytes()));

        slowLinks.forEach(this::tryQueueFrame);
        frames.updateAccount();

        assertThat(pool.listUsedBytes().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .as("the used bytes of the pool")
                .isLessThanOrEqualTo(pool.getMaxBytes());
    }

    /** Each frame takes an eighth of the account. */
    private boolean tryQueueFrame(TestLink link) {
        long frameBytes = Math.ceilDiv(account.getMaxBytes(), 8);
        boolean isAdmitted = frames.tryAdmitFrame(link, frameBytes);
        link.queuedBytes += isAdmitted ? frameBytes : 0;
        return isAdmitted;
    }
}

package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntries;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PackRecords;
import io.kopra.api.proto.Row;
import io.kopra.backup.repository.FailingStore;
import io.kopra.backup.repository.MemoryStore;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskExecutorTest {
    private static final int ROW_COUNT = 20_000;
    private static final int BUDGET_BYTES = 16 << 20;
    private static final Duration COPY_TIMEOUT = Duration.ofMillis(10);
    private static final BackupTaskResult COPY_RESULT =
            BackupTaskResult.newBuilder().setWrittenBytes(1).build();

    @Test
    void checkReportsAnUnreadablePackAsUnusable() {
        PackRecord pack = PackRecord.newBuilder().setPackId(7).build();
        Repository repository = new Repository(new FailingStore(new MemoryStore(), _ -> false, _ -> true));
        BackupTask task = BackupTask.newBuilder()
                .setCheckPacks(PackRecords.newBuilder().addPacks(pack))
                .build();

        BackupTaskResult result = new TaskExecutor(new TaskHost() {}, 1).executeTask(task, () -> repository, () -> {
            throw new IllegalStateException("A check needs no client");
        });

        assertThat(result.getPacksList()).containsExactly(pack);
        assertThat(result.getNotices(0)).contains(Repository.formatPackName(7), "bad sector");
    }

    @Test
    @Timeout(60)
    void copyWithoutProgressFailsAndFreesItsThread() {
        TaskExecutor executor = new TaskExecutor(new TaskHost() {}, 1);

        assertThatThrownBy(() -> executor.runCopy("mailbox", createCopy(new CountDownLatch(1)), () -> 0, COPY_TIMEOUT))
                .hasMessageContaining("The copy of group mailbox made no progress");

        assertThat(executor.runCopy("other", createCopy(new CountDownLatch(0)), () -> 0, Duration.ofHours(1)))
                .isEqualTo(COPY_RESULT);
    }

    /** The copy ends after far more polls than one timeout has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void copyOutlastsItsTimeoutWhileTheRepositoryOrAnotherTaskAdvances(boolean isOtherTask) {
        TaskExecutor executor = new TaskExecutor(new TaskHost() {}, 1);
        BackupTask otherTask = BackupTask.newBuilder()
                .setCheckPacks(PackRecords.newBuilder().addPacks(PackRecord.getDefaultInstance()))
                .build();
        CountDownLatch remainingPolls = new CountDownLatch(200);
        AtomicLong storeProgressCount = new AtomicLong();
        LongSupplier pollProgress = () -> {
            remainingPolls.countDown();
            if (!isOtherTask) {
                return storeProgressCount.incrementAndGet();
            }
            executor.executeTask(otherTask, () -> new Repository(new MemoryStore()), () -> {
                throw new IllegalStateException("A check needs no client");
            });
            return 0;
        };

        assertThat(executor.runCopy("mailbox", createCopy(remainingPolls), pollProgress, COPY_TIMEOUT))
                .isEqualTo(COPY_RESULT);
    }

    private static Callable<BackupTaskResult> createCopy(CountDownLatch endSignal) {
        return () -> {
            endSignal.await();
            return COPY_RESULT;
        };
    }

    @Test
    void decodedRowsOfTheGroupsInProgressFitInTheBudget() {
        MemoryStore store = new MemoryStore();
        GroupChunk.Builder chunk = GroupChunk.newBuilder();
        for (long index = 0; index < ROW_COUNT; index++) {
            chunk.addRows(Row.newBuilder().setKey(ByteString.copyFrom(Longs.toByteArray(index))));
        }
        GroupEntry.Builder entry = GroupEntry.newBuilder().setGroupId("index");
        PackWriter packs = new PackWriter(new Repository(store));
        packs.writeChunk(entry, chunk.build());
        packs.flushPack();
        AtomicInteger groupCount = new AtomicInteger();
        AtomicInteger maxGroupCount = new AtomicInteger();
        Repository slowRepository = new Repository(new MemoryStore(store.objects(), read -> {
            maxGroupCount.accumulateAndGet(groupCount.incrementAndGet(), Math::max);
            // Lets every group that has been admitted start.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            read.run();
            groupCount.decrementAndGet();
        }));
        BackupTask task = BackupTask.newBuilder()
                .setVerify(GroupEntries.newBuilder().addAllGroups(Collections.nCopies(30, entry.build())))
                .build();

        new TaskExecutor(new TaskHost() {}, 1, BUDGET_BYTES).executeTask(task, () -> slowRepository, () -> {
            throw new IllegalStateException("Verification needs no client");
        });

        assertThat(maxGroupCount.get() * ROW_COUNT * Limits.ROW_OVERHEAD_BYTES).isBetween(1, BUDGET_BYTES);
    }
}

package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskExecutorTest {
    private static final int ROW_COUNT = 20_000;
    private static final int BUDGET_BYTES = 16 << 20;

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

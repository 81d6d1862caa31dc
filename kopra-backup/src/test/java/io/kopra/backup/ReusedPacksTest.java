package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.PartitionTask;
import io.kopra.backup.repository.Partition;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReusedPacksTest implements TaskRunner {
    private static final int PACK_COUNT = 6_400;

    private final Multiset<Long> checkedPackIds = HashMultiset.create();

    @Test
    void backupReadsEveryReusedPackByDefault() {
        PartitionIndex index = createIndex().build();

        ReusedPacks.checkPacks(this, createTask(BackupManifest.newBuilder()), index, index.getGroupsList());

        assertThat(checkedPackIds.elementSet().size()).isEqualTo(PACK_COUNT);
    }

    @Test
    void eachSampledBackupReadsItsShareAndEveryPackIsReadWithinTheInterval() {
        PartitionTask work = createTask(BackupManifest.newBuilder().setSamplesPacks(true));
        PartitionIndex.Builder index = createIndex();

        for (int backupCount = 1; backupCount <= ReusedPacks.CHECK_INTERVAL; backupCount++) {
            ReusedPacks packs = ReusedPacks.checkPacks(this, work, index.build(), index.getGroupsList());
            index.clearPacks().addAllPacks(packs.recordsById().values());
            assertThat(checkedPackIds.size()).isEqualTo(backupCount * PACK_COUNT / ReusedPacks.CHECK_INTERVAL);
        }

        assertThat(checkedPackIds.elementSet()).hasSize(PACK_COUNT);
    }

    private static PartitionTask createTask(BackupManifest.Builder manifest) {
        return PartitionTask.newBuilder()
                .setEndShard(1)
                .setManifest(manifest.setShardCount(1))
                .build();
    }

    private static PartitionIndex.Builder createIndex() {
        PartitionIndex.Builder index = PartitionIndex.newBuilder();
        for (long packId = 0; packId < PACK_COUNT; packId++) {
            index.addGroups(GroupEntry.newBuilder().addPackIds(packId))
                    .addPacks(PackRecord.newBuilder().setPackId(packId).setSizeBytes(4 << 20));
        }
        return index;
    }

    @Override
    public <T> List<BackupTaskResult> runTasks(
            List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask) {
        createTask
                .apply(assignments.stream().map(Assignment::work).toList())
                .getCheckPacks()
                .getPacksList()
                .forEach(pack -> checkedPackIds.add(pack.getPackId()));
        return List.of();
    }

    @Override
    public BackupTaskResult runPartitionTask(ClusterControl control, Partition partition, BackupTask.Builder task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getPartitionConcurrency() {
        return 1;
    }
}

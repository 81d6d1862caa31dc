package io.kopra.backup;

import static java.util.Objects.requireNonNull;

import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PackRecords;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.PartitionTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The packs of a base index that a partition may reuse, with their records for the new index. */
record ReusedPacks(Map<Long, PackRecord> recordsById) {
    /** Of this many consecutive backups with {@code samples_packs} that use a pack, at least one writes or reads it. */
    static final int CHECK_INTERVAL = 32;

    /** A sample has at least this size, divided among the partitions, so a small backup is checked whole. */
    private static final long MIN_CHECKED_BYTES = 256 << 20;

    /** Has the homes of {@code groups} read their packs: all, or with {@code samples_packs} the least recently read. */
    static ReusedPacks checkPacks(TaskRunner runner, PartitionTask work, PartitionIndex base, List<GroupEntry> groups) {
        Map<Long, GroupEntry> groupsByPackId = new HashMap<>();
        groups.forEach(group -> group.getPackIdsList().forEach(packId -> groupsByPackId.put(packId, group)));
        work.getBase().getUnusablePackIdsList().forEach(groupsByPackId::remove);
        List<PackRecord> packs = base.getPacksList().stream()
                .filter(pack -> groupsByPackId.containsKey(pack.getPackId()))
                .sorted(Comparator.comparingInt(PackRecord::getReuseCount).reversed())
                .toList();
        long remainingBytes = Math.max(
                packs.stream().mapToLong(PackRecord::getSizeBytes).sum() / CHECK_INTERVAL,
                MIN_CHECKED_BYTES
                        * (work.getEndShard() - work.getFirstShard())
                        / work.getManifest().getShardCount());
        Map<Long, PackRecord> recordsById = new HashMap<>();
        List<TaskRunner.Assignment<PackRecord>> checks = new ArrayList<>();
        for (PackRecord pack : packs) {
            int reuseCount = pack.getReuseCount() + 1;
            if (!work.getManifest().getSamplesPacks() || remainingBytes > 0 || reuseCount >= CHECK_INTERVAL) {
                GroupEntry group = requireNonNull(groupsByPackId.get(pack.getPackId()));
                checks.add(new TaskRunner.Assignment<>(group.getGroupId(), group.getHomeSite(), pack));
                remainingBytes -= pack.getSizeBytes();
                reuseCount = 0;
            }
            recordsById.put(
                    pack.getPackId(), pack.toBuilder().setReuseCount(reuseCount).build());
        }
        runner.runTasks(
                        checks,
                        batch -> BackupTask.newBuilder()
                                .setBackupId(work.getManifest().getBackupId())
                                .setCheckPacks(PackRecords.newBuilder().addAllPacks(batch)))
                .forEach(result -> result.getPacksList().forEach(damaged -> recordsById.remove(damaged.getPackId())));
        return new ReusedPacks(recordsById);
    }

    boolean isReusable(GroupEntry group) {
        return recordsById.keySet().containsAll(group.getPackIdsList());
    }
}

package io.kopra.backup.repository;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.kopra.api.Shards;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A finished backup. Finding a group reads one index. Thread-safe. */
public final class Backup {
    private static final int MAX_CACHED_GROUPS = 1 << 20;
    private static final int MAX_CONCURRENT_PACK_READS = 8;

    private final Repository repository;
    private final BackupManifest manifest;
    private final Cache<Integer, Map<String, GroupEntry>> entriesByPartition = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_GROUPS)
            .<Integer, Map<String, GroupEntry>>weigher((_, entries) -> entries.size())
            .build();

    Backup(Repository repository, BackupManifest manifest) {
        this.repository = repository;
        this.manifest = manifest;
    }

    public Repository getRepository() {
        return repository;
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    public List<Partition> listPartitions() {
        return Partition.listPartitions(manifest);
    }

    public PartitionIndex readIndex(int partition) {
        PartitionIndex index = repository.findIndex(IndexName.getName(manifest, partition));
        if (index == null) {
            throw BackupException.createDamageException(
                    repository.store(), "backup %s lacks index %d".formatted(manifest.getBackupId(), partition));
        }
        return index;
    }

    /** Throws unless each index is intact, and each of its packs is unmarked and in {@code packs} with the recorded size. */
    void checkIndexesAndPacks(PackListing packs, Set<Long> markedPackIds) {
        for (Partition partition : listPartitions()) {
            PartitionIndex index = readIndex(partition.index());
            if (index.getGroupsList().stream()
                            .flatMap(group -> group.getPackIdsList().stream())
                            .anyMatch(packId -> !packs.isListed(packId) || markedPackIds.contains(packId))
                    || index.getPacksList().stream()
                            .anyMatch(pack -> !packs.hasPack(pack.getPackId(), pack.getSizeBytes())
                                    || markedPackIds.contains(pack.getPackId()))) {
                throw BackupException.createDamageException(
                        repository.store(),
                        "a pack of index %d of backup %s is missing or damaged"
                                .formatted(partition.index(), manifest.getBackupId()));
            }
        }
    }

    Set<Long> listPackIds() {
        return listPartitions().stream()
                .flatMap(partition -> readIndex(partition.index()).getGroupsList().stream())
                .flatMap(group -> group.getPackIdsList().stream())
                .collect(Collectors.toSet());
    }

    /** Reads each pack of this backup outside {@code skippedPackIds}, and throws if one is damaged. */
    void checkPacksExcept(Set<Long> skippedPackIds) {
        for (Partition partition : listPartitions()) {
            ConcurrentTasks.runForEach(readIndex(partition.index()).getPacksList(), MAX_CONCURRENT_PACK_READS, pack -> {
                if (!skippedPackIds.contains(pack.getPackId()) && !repository.checkPack(pack)) {
                    throw BackupException.createDamageException(
                            repository.store(),
                            "pack %s of backup %s fails its checksum"
                                    .formatted(Repository.formatPackName(pack.getPackId()), manifest.getBackupId()));
                }
            });
        }
    }

    /** Reads the packs of this backup that are in {@code markedPackIds}, and removes those that are intact from that set. */
    void recheckMarkedPacks(Set<Long> markedPackIds) {
        for (Partition partition : markedPackIds.isEmpty() ? List.<Partition>of() : listPartitions()) {
            for (PackRecord pack : readIndex(partition.index()).getPacksList()) {
                if (markedPackIds.contains(pack.getPackId())
                        && (repository.clearReadError(pack) || repository.checkPack(pack))) {
                    markedPackIds.remove(pack.getPackId());
                }
            }
        }
    }

    public @Nullable GroupEntry findGroup(String groupId) {
        int partition = Shards.computeShard(groupId, manifest.getShardCount()) / manifest.getShardsPerPartition();
        Map<String, GroupEntry> entries = entriesByPartition.getIfPresent(partition);
        if (entries == null) {
            entries = Maps.uniqueIndex(readIndex(partition).getGroupsList(), GroupEntry::getGroupId);
            entriesByPartition.put(partition, entries);
        }
        return entries.get(groupId);
    }

    /** Adds the groups of {@code index} to the totals of {@code manifest}. */
    public static void addToTotals(BackupManifest.Builder manifest, PartitionIndex index) {
        manifest.setWrittenBytes(manifest.getWrittenBytes() + index.getWrittenBytes());
        for (GroupEntry group : index.getGroupsList()) {
            addToTotals(
                    manifest,
                    BackupManifest.newBuilder()
                            .setGroupCount(group.getIsUnwritten() ? 0 : 1)
                            .setRowCount(group.getRowCount())
                            .setTotalBytes(group.getStoredBytes())
                            .setUncompressedBytes(group.getSizeBytes())
                            .build());
        }
    }

    public static void addToTotals(BackupManifest.Builder manifest, BackupManifest totals) {
        manifest.setGroupCount(manifest.getGroupCount() + totals.getGroupCount())
                .setRowCount(manifest.getRowCount() + totals.getRowCount())
                .setTotalBytes(manifest.getTotalBytes() + totals.getTotalBytes())
                .setWrittenBytes(manifest.getWrittenBytes() + totals.getWrittenBytes())
                .setUncompressedBytes(manifest.getUncompressedBytes() + totals.getUncompressedBytes());
    }
}

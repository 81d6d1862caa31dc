package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.PartitionIndex;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies the index of one attempt to copy a partition. The name omits an {@code indexId} of 0, as format 2 does. */
public record IndexName(String backupId, int partition, long indexId) {
    private static final Pattern NAME_PATTERN = Pattern.compile(
            Repository.INDEXES + "/(?<backup>[^./]+)(\\.(?<index>[0-9a-f]{16}))?\\.(?<partition>\\d{1,9})");

    static IndexName getName(PartitionIndex index) {
        return new IndexName(index.getBackupId(), index.getPartition(), index.getIndexId());
    }

    static IndexName getName(BackupManifest finished, int partition) {
        return new IndexName(
                finished.getBackupId(),
                partition,
                finished.getIndexIdsCount() == 0 ? 0 : finished.getIndexIds(partition));
    }

    /** Returns null for a foreign object. */
    static @Nullable IndexName parseName(String objectName) {
        Matcher matcher = NAME_PATTERN.matcher(objectName);
        if (!matcher.matches() || !BackupIds.isValidId(matcher.group("backup"))) {
            return null;
        }
        String digits = matcher.group("index");
        return new IndexName(
                matcher.group("backup"),
                Integer.parseInt(matcher.group("partition")),
                digits == null ? 0 : HexFormat.fromHexDigitsToLong(digits));
    }

    String formatName() {
        String attempt = indexId == 0 ? "" : "." + HexFormat.of().toHexDigits(indexId);
        return Repository.INDEXES + "/" + backupId + attempt + "." + partition;
    }
}

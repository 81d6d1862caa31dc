package io.kopra.testkit.simulation.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.SavedPage;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the complete saved copies in the synced WAL batches. A copy still counts after a fault has destroyed it, and
 * after the deletion of a reported one, which only an operator or the deletion of its group causes.
 */
final class SavedCopyTracker {
    record Copy(boolean hasAllRows, List<SavedPage> pages) {}

    private record CopyKey(int memberId, long copyId) {}

    private final Map<CopyKey, SavedCopyRecord> records = new HashMap<>();
    private final ListMultimap<Long, SavedPage> pagesByCopyId = ArrayListMultimap.create();

    void recordDurableBatch(int memberId, WalBatch batch) {
        for (MetadataWrite write : batch.getMetadataWritesList()) {
            ByteString key = write.getKey();
            if (hasPrefixAndIds(key, StoreKeys.SAVED_PAGES, 2) && write.hasValue()) {
                pagesByCopyId.put(decodeCopyId(key), StoredMessages.parseMessage(SavedPage.parser(), write.getValue()));
            } else if (hasPrefixAndIds(key, StoreKeys.SAVED_COPIES, 1) && write.hasValue()) {
                SavedCopyRecord record = StoredMessages.parseMessage(SavedCopyRecord.parser(), write.getValue());
                records.put(new CopyKey(memberId, decodeCopyId(key)), record);
            } else if (hasPrefixAndIds(key, StoreKeys.SAVED_COPIES, 1)) {
                records.computeIfPresent(
                        new CopyKey(memberId, decodeCopyId(key)),
                        (_, record) -> record.getStage() == SavedCopyRecord.Stage.REPORTED ? record : null);
            }
        }
    }

    /** The member has set its disk aside or deleted it, by its own decision. */
    void removeCopies(int memberId) {
        records.keySet().removeIf(key -> key.memberId == memberId);
    }

    List<Copy> listCopies(String groupId) {
        return records.values().stream()
                .filter(record -> record.getCopy().getGroupId().equals(groupId)
                        && (record.getStage() == SavedCopyRecord.Stage.REPORTED
                                || record.getStage() == SavedCopyRecord.Stage.UNCONFIRMED))
                .map(record -> new Copy(
                        record.getCopy().getHasAllRows(),
                        pagesByCopyId.get(record.getCopy().getCopyId())))
                .toList();
    }

    private static boolean hasPrefixAndIds(ByteString key, ByteString prefix, int idCount) {
        return key.startsWith(prefix) && key.size() == prefix.size() + idCount * Long.BYTES;
    }

    private static long decodeCopyId(ByteString key) {
        return key.substring(StoreKeys.SAVED_COPIES.size())
                .asReadOnlyByteBuffer()
                .getLong();
    }
}

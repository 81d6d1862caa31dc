package io.kopra.backup;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.table.IndexRegistration;
import io.kopra.api.table.StoredGlobalIndex;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.TransactionResult;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Queues the entries of a restored group's rows in its global indexes, from which later writes may have deleted them. */
record RestoredIndexes(KopraClient client, Duration timeout) {
    /** What the group's rows or the caller's certificate cause, so that a resumed restore would fail again. */
    private static final Set<ErrorCode> PERMANENT_ERRORS =
            Set.of(ErrorCode.PERMISSION_DENIED, ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED);

    List<StoredGlobalIndex> listIndexes(String groupId) {
        return client.runReadOnlyTransaction(groupId, ReadMode.CURRENT, timeout, StoredGlobalIndex::listIndexes);
    }

    /**
     * Returns the names of the indexes that need the application's build job: those with no registration of the group, and
     * those of {@code replacedIndexes} that the backup predates.
     */
    List<String> rebuildIndexes(String groupId, List<StoredGlobalIndex> replacedIndexes) {
        Set<String> skippedNames = new TreeSet<>();
        replacedIndexes.forEach(index -> skippedNames.add(index.getName()));
        for (StoredGlobalIndex index : listIndexes(groupId)) {
            if (rebuildIndex(groupId, index)) {
                skippedNames.remove(index.getName());
            } else {
                skippedNames.add(index.getName());
            }
        }
        return List.copyOf(skippedNames);
    }

    private boolean rebuildIndex(String groupId, StoredGlobalIndex index) {
        try {
            IndexRegistration registration = index.getRegistration(groupId);
            if (client.getValue(registration.groupId(), registration.key(), ReadMode.CURRENT, timeout)
                            .value()
                    == null) {
                return false;
            }
            TransactionResult<Boolean> result;
            do {
                result = client.computeInTransaction(groupId, timeout, index::runBuildStep);
                result.outcome().requireCommitted();
            } while (!Boolean.TRUE.equals(result.value()));
            return true;
        } catch (IllegalArgumentException malformedRow) {
            return false;
        } catch (KopraException exception) {
            if (PERMANENT_ERRORS.contains(exception.getCode())) {
                return false;
            }
            throw exception;
        }
    }
}

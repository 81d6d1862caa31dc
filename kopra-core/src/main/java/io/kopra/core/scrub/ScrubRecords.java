package io.kopra.core.scrub;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Divergence;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.ScrubRecord;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** This node's durable {@link ScrubRecord}. */
final class ScrubRecords {
    private static final int MAX_DIVERGENCES = 16;

    private final BatchWriter batches;
    private ScrubRecord record;

    ScrubRecords(NodeRuntime runtime, BatchWriter batches) {
        this.batches = batches;
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            ByteString stored = snapshot.getValue(Table.METADATA, StoreKeys.SCRUB_RECORD);
            record = StoredMessages.parseMessage(
                    ScrubRecord.parser(), Objects.requireNonNullElse(stored, ByteString.EMPTY));
        }
    }

    ScrubRecord getRecord() {
        return record;
    }

    void saveRecord(ScrubRecord.Builder builder) {
        ScrubRecord changed = builder.build();
        if (!changed.equals(record)) {
            record = changed;
            batches.saveMetadata(StoreKeys.SCRUB_RECORD, record.toByteString());
        }
    }

    void addDivergence(Divergence divergence) {
        removeUnrepairedDivergence(divergence.getGroupId());
        if (record.getDivergencesList().contains(divergence)) {
            return;
        }
        ScrubRecord.Builder builder = record.toBuilder().addDivergences(divergence);
        if (builder.getDivergencesCount() > MAX_DIVERGENCES) {
            // A repaired divergence is also reported by its saved copy, so it goes before an unrepaired one.
            builder.removeDivergences(Math.max(
                    0, Iterables.indexOf(builder.getDivergencesList(), kept -> kept.getRepairedSitesCount() > 0)));
        }
        saveRecord(builder);
    }

    boolean hasUnrepairedDivergence(String groupId) {
        return record.getDivergencesList().stream().anyMatch(divergence -> isUnrepaired(divergence, groupId));
    }

    boolean hasUnrepairedDivergenceBefore(String groupId, long position) {
        return record.getDivergencesList().stream()
                .anyMatch(divergence -> isUnrepaired(divergence, groupId) && divergence.getPosition() < position);
    }

    /** A repaired one stays on record, because the discarded rows may have held acknowledged commits. */
    void removeUnrepairedDivergence(String groupId) {
        if (hasUnrepairedDivergence(groupId)) {
            removeDivergences(divergence -> isUnrepaired(divergence, groupId));
        }
    }

    void removeDivergences(Predicate<Divergence> filter) {
        List<Divergence> kept =
                record.getDivergencesList().stream().filter(filter.negate()).toList();
        saveRecord(record.toBuilder().clearDivergences().addAllDivergences(kept));
    }

    private static boolean isUnrepaired(Divergence divergence, String groupId) {
        return divergence.getRepairedSitesCount() == 0
                && divergence.getGroupId().equals(groupId);
    }
}

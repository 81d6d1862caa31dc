package io.kopra.core.fork;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.ListSavedCopiesRequest;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReadSavedCopyRequest;
import io.kopra.api.proto.ReadSavedCopyResponse;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.SavedWrite;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.SavedPage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows and entries that this node has saved before it discarded them. They are in METADATA, so they outlive the move of
 * their shard. The heap holds each copy's record, and the store its pages.
 */
public final class SavedCopies {
    /** With the daily compaction, a deleted group's pages are gone within the 7 days that docs/storage.md promises. */
    static final Duration RETENTION_AFTER_DELETION = Duration.ofDays(5);

    private static final Duration MAX_REMOTE_READ_INTERVAL = Duration.ofHours(1);
    private static final int MAX_LISTED_COPIES = 1000;
    private static final int MAX_STATUS_COPIES = 16;

    private record RemoteRead(long startMillis, long intervalMillis) {}

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;

    /** By copy id. */
    private final NavigableMap<Long, SavedCopyRecord> reportedRecords = new TreeMap<>();

    private final NavigableMap<Long, SavedCopyRecord> unreportedRecords = new TreeMap<>();
    private final Set<Long> unreplicatedIds = new LinkedHashSet<>();

    /** Of the reported copies that have all rows. */
    private final Map<Long, Long> copyIdsByHistoryId = new HashMap<>();

    private final Map<Long, RemoteRead> remoteReadsByCopyId = new HashMap<>();

    /** The number of holders of each unreported copy when its handover began. */
    private final Map<Long, Integer> formerHolderCountsByCopyId = new HashMap<>();

    private final DiscardedTails discardedTails = new DiscardedTails();

    /** The members whose replicas of a copy count, and how many of them must have each. */
    private Set<Integer> usableHolderIds = Set.of();

    private int requiredHolderCount = 1;
    private boolean isDiskDiscarded;
    private long lastCheckedCopyId;
    private boolean isReadingState;

    public SavedCopies(NodeRuntime runtime, LocalVoter localVoter, BatchWriter batches, ReplicaCache replicas) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        readRecords(runtime).forEach(this::cacheRecord);
        listRecords(SavedCopyRecord.Stage.INCOMPLETE).forEach(this::deleteCopy);
    }

    /** Reads the records of all copies. Blocks. */
    public static List<SavedCopyRecord> readRecords(NodeRuntime runtime) {
        List<SavedCopyRecord> records = new ArrayList<>();
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            snapshot.scanRange(
                    Table.METADATA,
                    StoreKeys.SAVED_COPIES,
                    StoreKeys.SAVED_COPIES.concat(StoreKeys.GROUP_END),
                    false,
                    (_, value) -> records.add(StoredMessages.parseMessage(SavedCopyRecord.parser(), value)));
        }
        return records;
    }

    /** Returns the record of an incomplete copy that ends at {@code logPosition}, which is the commit position or in the tail. */
    SavedCopyRecord.Builder startCopy(Replica replica, SavedCopy.Cause cause, long logPosition) {
        GroupState state = replica.getStateAt(logPosition);
        SavedCopyRecord.Builder record = SavedCopyRecord.newBuilder()
                .setDeletionPosition(replica.getState().getLastDeletion().getPosition());
        record.getCopyBuilder()
                .setCopyId(drawCopyId())
                .setGroupId(replica.getGroupId())
                .setCause(cause)
                .setPosition(ClientPositions.computePosition(logPosition, localVoter.getShardOffset(replica), state))
                .setHistoryId(HiddenEntries.getVisibleHistoryId(logPosition, state))
                .setSavedMillis(runtime.environment().clock().getWallMillis());
        return record;
    }

    long drawCopyId() {
        return runtime.environment().random().nextLong(1, Long.MAX_VALUE);
    }

    void addPage(SavedCopyRecord.Builder record, SavedPage page) {
        int pageIndex = record.getCopy().getPageCount();
        batches.saveMetadata(createPageKey(record.getCopy().getCopyId(), pageIndex), page.toByteString());
        record.setByteCount(record.getByteCount() + page.getSerializedSize());
        record.getCopyBuilder().setPageCount(pageIndex + 1);
        saveRecord(record.build());
    }

    /** The record is durable with the open batch, and so no later than a discard that follows this call. */
    void saveRecord(SavedCopyRecord record) {
        cacheRecord(record);
        batches.saveMetadata(createRecordKey(record), record.toByteString());
        deleteExcessTails();
    }

    boolean canRetainTails() {
        return runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7) && !runtime.isDiskFull();
    }

    private void deleteExcessTails() {
        long wallMillis = runtime.environment().clock().getWallMillis();
        for (SavedCopyRecord record = discardedTails.findExcessRecord(wallMillis);
                record != null;
                record = discardedTails.findExcessRecord(wallMillis)) {
            deleteCopy(record);
        }
    }

    private void cacheRecord(SavedCopyRecord record) {
        long copyId = record.getCopy().getCopyId();
        discardedTails.removeRecord(unreportedRecords.remove(copyId));
        discardedTails.addRecord(record);
        if (record.getStage() == SavedCopyRecord.Stage.REPORTED
                && record.getCopy().getHasAllRows()) {
            copyIdsByHistoryId.put(record.getCopy().getHistoryId(), copyId);
        }
        reviewHolders(record);
        (record.getStage() == SavedCopyRecord.Stage.REPORTED ? reportedRecords : unreportedRecords).put(copyId, record);
    }

    private void reviewHolders(SavedCopyRecord record) {
        boolean isTransferable = record.getStage() == SavedCopyRecord.Stage.REPORTED
                || (isDiskDiscarded && record.getStage() == SavedCopyRecord.Stage.DISCARDED_TAIL);
        long holderCount = record.getHolderIdsList().stream()
                .filter(memberId -> isDiskDiscarded || usableHolderIds.contains(memberId))
                .count();
        if (isTransferable && record.getCopy().getPageCount() > 0 && holderCount < requiredHolderCount) {
            unreplicatedIds.add(record.getCopy().getCopyId());
        } else {
            unreplicatedIds.remove(record.getCopy().getCopyId());
        }
    }

    /** From now on a reported copy is unreplicated unless {@code requiredCount} of {@code memberIds} have had it. */
    void selectHolders(Set<Integer> memberIds, int requiredCount) {
        if (!isDiskDiscarded && !memberIds.equals(usableHolderIds)) {
            usableHolderIds = memberIds;
            requiredHolderCount = requiredCount;
            reportedRecords.values().forEach(this::reviewHolders);
        }
    }

    /** Returns the record of the copy in any stage, or null. */
    @Nullable
    SavedCopyRecord findRecord(long copyId) {
        return reportedRecords.containsKey(copyId) ? reportedRecords.get(copyId) : unreportedRecords.get(copyId);
    }

    /** Returns whether a reported copy has all rows of the state at which {@code copy} ends. */
    boolean hasRowsOf(SavedCopy copy) {
        SavedCopy own = reportedRecords
                .getOrDefault(
                        copyIdsByHistoryId.getOrDefault(copy.getHistoryId(), 0L), SavedCopyRecord.getDefaultInstance())
                .getCopy();
        return own.getPageCount() > 0 && own.getGroupId().equals(copy.getGroupId());
    }

    /** Returns the copies that have content, and that too few other members have had, in a view. */
    Set<Long> getUnreplicatedIds() {
        return unreplicatedIds;
    }

    /** Called before the disk is discarded, after which no copy on it counts as a replica. */
    public void requireReplication() {
        isDiskDiscarded = true;
        Stream.concat(reportedRecords.values().stream(), listRecords(SavedCopyRecord.Stage.DISCARDED_TAIL).stream())
                .toList()
                .forEach(record ->
                        cacheRecord(record.toBuilder().clearHolderIds().build()));
    }

    public boolean hasReportedCopies() {
        return !reportedRecords.isEmpty();
    }

    /** Returns whether {@link #handOverUnreportedCopies} has a copy left. */
    public boolean hasUnreportedCopies() {
        return unreportedRecords.values().stream().anyMatch(SavedCopies::isListed);
    }

    /**
     * Has each retained copy and discarded tail sent to another member, and deletes those that one has received since an earlier
     * call. No former holder gets a copy back, so two leaving members cannot each rely on the other.
     */
    public void handOverUnreportedCopies() {
        for (SavedCopyRecord record : unreportedRecords.values().stream()
                .filter(SavedCopies::isListed)
                .toList()) {
            long copyId = record.getCopy().getCopyId();
            int formerHolderCount = formerHolderCountsByCopyId.computeIfAbsent(copyId, _ -> record.getHolderIdsCount());
            if (record.getHolderIdsCount() > formerHolderCount
                    || record.getCopy().getPageCount() == 0) {
                deleteCopy(record);
            } else {
                unreplicatedIds.add(copyId);
            }
        }
    }

    /** {@code stage} is not {@code REPORTED}. */
    List<SavedCopyRecord> listRecords(SavedCopyRecord.Stage stage) {
        return unreportedRecords.values().stream()
                .filter(record -> record.getStage() == stage)
                .toList();
    }

    void deleteCopy(SavedCopyRecord record) {
        deletePages(record.getCopy());
        batches.saveMetadata(createRecordKey(record), null);
        reportedRecords.remove(record.getCopy().getCopyId());
        discardedTails.removeRecord(unreportedRecords.remove(record.getCopy().getCopyId()));
        unreplicatedIds.remove(record.getCopy().getCopyId());
        remoteReadsByCopyId.remove(record.getCopy().getCopyId());
        formerHolderCountsByCopyId.remove(record.getCopy().getCopyId());
        copyIdsByHistoryId.remove(
                record.getCopy().getHistoryId(), record.getCopy().getCopyId());
    }

    private void deletePages(SavedCopy copy) {
        for (int pageIndex = 0; pageIndex < copy.getPageCount(); pageIndex++) {
            batches.saveMetadata(createPageKey(copy.getCopyId(), pageIndex), null);
        }
    }

    /** Deletes the listed copies among {@code copyIds}. */
    public void deleteCopies(List<Long> copyIds) {
        copyIds.stream()
                .map(this::findRecord)
                .filter(Objects::nonNull)
                .filter(SavedCopies::isListed)
                .toList()
                .forEach(this::deleteCopy);
    }

    private static boolean isListed(SavedCopyRecord record) {
        return record.getStage() == SavedCopyRecord.Stage.REPORTED
                || record.getStage() == SavedCopyRecord.Stage.RETAINED
                || record.getStage() == SavedCopyRecord.Stage.DISCARDED_TAIL;
    }

    /** Called at the start of an erasure. */
    public void deleteRetainedCopies() {
        listRecords(SavedCopyRecord.Stage.RETAINED).forEach(this::deleteCopy);
    }

    /** Called before {@link #describeErasureBlocker}, since the erasure itself may have overwritten tails. */
    public void deleteDiscardedTails() {
        listRecords(SavedCopyRecord.Stage.DISCARDED_TAIL).forEach(this::deleteCopy);
    }

    public void fillStatus(NodeStatus.Builder status) {
        status.setSavedCopyCount(reportedRecords.size())
                .addAllSavedCopies(
                        streamCopies(reportedRecords, 0, MAX_STATUS_COPIES).toList());
    }

    /** Returns the next copies, by ascending id. */
    public List<SavedCopy> listCopies(ListSavedCopiesRequest request) {
        return Stream.concat(
                        streamCopies(reportedRecords, request.getAfterCopyId(), MAX_LISTED_COPIES),
                        streamCopies(
                                unreportedRecords,
                                request.getAfterCopyId(),
                                request.getIncludesUnreported() ? MAX_LISTED_COPIES : 0))
                .sorted(Comparator.comparingLong(SavedCopy::getCopyId))
                .limit(MAX_LISTED_COPIES)
                .toList();
    }

    private static Stream<SavedCopy> streamCopies(
            NavigableMap<Long, SavedCopyRecord> records, long afterCopyId, int limit) {
        return Streams.stream(records.tailMap(afterCopyId, false).values().iterator())
                .filter(SavedCopies::isListed)
                .limit(limit)
                .map(SavedCopyRecord::getCopy);
    }

    /** Throws {@link KopraException} if this node has no such page. */
    public void readPage(ReadSavedCopyRequest request, Consumer<ReadSavedCopyResponse> onPage) {
        SavedCopyRecord record = findRecord(request.getCopyId());
        if (record == null
                || !isListed(record)
                || Integer.compareUnsigned(
                                request.getPageIndex(), record.getCopy().getPageCount())
                        >= 0) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The node has no page %s of saved copy %016x"
                            .formatted(Integer.toUnsignedString(request.getPageIndex()), request.getCopyId()));
        }
        queryPage(request.getCopyId(), request.getPageIndex(), SavedCopies::decodePage, onPage);
    }

    /** Runs {@code convertPage} on a worker. The page has no entries if it was deleted. */
    <T> void queryPage(long copyId, int pageIndex, Function<SavedPage, T> convertPage, Consumer<T> onResult) {
        ByteString key = createPageKey(copyId, pageIndex);
        batches.runAfterWrite(() -> runtime.queryStore(
                snapshot -> convertPage.apply(StoredMessages.parseMessage(
                        SavedPage.parser(),
                        Objects.requireNonNullElse(snapshot.getValue(Table.METADATA, key), ByteString.EMPTY))),
                onResult));
    }

    private static ReadSavedCopyResponse decodePage(SavedPage page) {
        ReadSavedCopyResponse.Builder response =
                ReadSavedCopyResponse.newBuilder().setIsDeleted(page.getEntriesCount() == 0);
        long logPosition = page.getFirstPosition();
        for (Entry entry : page.getEntriesList()) {
            SavedWrite.Builder write = response.addWritesBuilder()
                    .setPosition(
                            ClientPositions.computePosition(logPosition++, page.getShardOffset(), entry.getState()));
            for (Mutation mutation : StoredMessages.parseMessage(Effects.parser(), entry.getEffects())
                    .getMutationsList()) {
                if (RowSpace.getUserSpace(entry.getState()).containsMutation(mutation)) {
                    write.addMutations(RowSpace.decodeMutation(mutation));
                } else {
                    write.addInternalMutations(mutation);
                }
            }
        }
        return response.build();
    }

    /** Returns why the copies prevent an erasure, or null. No deletion reaches their pages. */
    public @Nullable String describeErasureBlocker() {
        return Stream.concat(reportedRecords.values().stream(), unreportedRecords.values().stream())
                .filter(record -> record.getCopy().getPageCount() > 0 || record.hasRejectedState())
                .findFirst()
                .map(record -> "The node has saved discarded rows of group %s, %s"
                        .formatted(
                                record.getCopy().getGroupId(),
                                record.getStage() == SavedCopyRecord.Stage.REPORTED
                                        ? "which `kopra fork acknowledge` deletes"
                                        : record.hasRejectedState()
                                                ? "and needs free disk space to finish that"
                                                : "and has not yet decided whether they are from a fork"))
                .orElse(null);
    }

    /** Checks one copy in each tick for a deletion of its group. {@code callSubmitter} reaches a group of another member. */
    public void runTick(BiConsumer<Call, Consumer<Response>> callSubmitter) {
        deleteExcessTails();
        Long copyId = reportedRecords.higherKey(lastCheckedCopyId);
        lastCheckedCopyId = copyId == null ? 0 : copyId;
        SavedCopyRecord record = reportedRecords.get(lastCheckedCopyId);
        if (record == null || record.getCopy().getPageCount() == 0) {
            return;
        }
        SavedCopy copy = record.getCopy();
        if (copy.getErasureMillis() == 0) {
            if (localVoter.topology().findVoters(localVoter.topology().computeShard(copy.getGroupId())) != null) {
                replicas.withReplica(
                        copy.getGroupId(),
                        replica -> scheduleErasureIfDeleted(
                                record,
                                replica.getState(),
                                runtime.environment().clock().getWallMillis()));
            } else if (!isReadingState) {
                readRemoteStateIfDue(record, callSubmitter);
            }
        } else if (runtime.environment().clock().getWallMillis() >= copy.getErasureMillis()) {
            deletePages(copy);
            saveRecord(record.toBuilder()
                    .setCopy(copy.toBuilder().clearPageCount())
                    .build());
        }
    }

    /** The interval between the reads for one copy doubles from a lease duration, since a copy may stay for weeks. */
    private void readRemoteStateIfDue(SavedCopyRecord record, BiConsumer<Call, Consumer<Response>> callSubmitter) {
        long wallMillis = runtime.environment().clock().getWallMillis();
        RemoteRead previous =
                remoteReadsByCopyId.getOrDefault(record.getCopy().getCopyId(), new RemoteRead(wallMillis, 0));
        if (Math.abs(wallMillis - previous.startMillis()) < previous.intervalMillis()) {
            return;
        }
        long intervalMillis = Math.min(
                Math.max(
                        2 * previous.intervalMillis(),
                        runtime.settings().timing().leaseDuration().toMillis()),
                MAX_REMOTE_READ_INTERVAL.toMillis());
        remoteReadsByCopyId.put(record.getCopy().getCopyId(), new RemoteRead(wallMillis, intervalMillis));
        Call.Builder call = Call.newBuilder().setIsPrivileged(true);
        call.getRequestBuilder()
                .setGroupId(record.getCopy().getGroupId())
                .getReadBuilder()
                .addQueriesBuilder()
                .getExportGroupBuilder()
                .setOmitsContents(true);
        isReadingState = true;
        callSubmitter.accept(call.build(), response -> {
            isReadingState = false;
            if (!response.hasError()) {
                GroupChunk head = StoredMessages.parseMessage(
                        GroupChunk.parser(), response.getResults(0).getValue());
                scheduleErasureIfDeleted(
                        record,
                        StoredMessages.parseMessage(GroupState.parser(), head.getStoredState()),
                        Math.min(previous.startMillis(), wallMillis));
            }
        });
    }

    /** The retention counts from {@code deletionMillis}, so that the interval between two checks does not prolong it. */
    private void scheduleErasureIfDeleted(SavedCopyRecord record, GroupState state, long deletionMillis) {
        long deletionPosition = state.getLastDeletion().getPosition();
        boolean isDeleted = deletionPosition > record.getDeletionPosition()
                || (state.getIsDeleted() && deletionPosition != record.getDeletionPosition());
        if (isDeleted
                && Objects.equals(record, reportedRecords.get(record.getCopy().getCopyId()))) {
            long erasureMillis = deletionMillis + RETENTION_AFTER_DELETION.toMillis();
            saveRecord(record.toBuilder()
                    .setCopy(record.getCopy().toBuilder().setErasureMillis(erasureMillis))
                    .build());
        }
    }

    private static ByteString createRecordKey(SavedCopyRecord record) {
        return StoreKeys.SAVED_COPIES.concat(
                StoreKeys.encodeLong(record.getCopy().getCopyId()));
    }

    private static ByteString createPageKey(long copyId, int pageIndex) {
        return StoreKeys.SAVED_PAGES.concat(StoreKeys.encodeLong(copyId)).concat(StoreKeys.encodeLong(pageIndex));
    }
}

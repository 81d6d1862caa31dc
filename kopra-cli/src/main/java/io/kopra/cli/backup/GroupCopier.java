package io.kopra.cli.backup;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.KopraClient;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.GroupState;
import io.kopra.core.runtime.SiteSets;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.StoredMessages;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Reads a group at one current position, while writes go on, and turns it into chunks. Thread-safe. */
record GroupCopier(KopraClient client, ShardMap shardMap, Duration timeout, Consumer<BackupChunk> chunkSink) {
    /** A pin is lost when its node restarts; the copy then starts again at a later position. */
    private static final int MAX_PINNED_ATTEMPTS = 5;

    private static final Query STATE_QUERY =
            Query.newBuilder().setGetStoredState(true).build();

    /** Both user row spaces; then the others. */
    private static final List<Scan> SCANS = List.of(
            createScan(RowSpace.USER.encodeKey(ByteString.EMPTY), RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY)),
            createScan(RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY), ByteString.EMPTY));

    /** Returns false if nothing was ever committed to the group, which then has no chunk. */
    boolean copyGroup(String groupId) {
        ReadRequest.Builder read = ReadRequest.newBuilder().addQueries(STATE_QUERY);
        SCANS.forEach(scan -> read.addQueriesBuilder().setScanStoredRows(scan));
        try {
            Response response = client.executeRead(groupId, read.build(), timeout);
            if (response.getPosition() == 0) {
                return false;
            }
            if (response.getResultsList().stream().noneMatch(QueryResult::getHasMore)) {
                GroupState state = parseState(response);
                BackupChunk.Builder chunk = createChunk(groupId, response.getPosition(), state, 0);
                response.getResultsList().forEach(page -> addRows(chunk, state, page));
                chunkSink.accept(chunk.setIsLast(true).build());
                return true;
            }
        } catch (KopraException exception) {
            if (exception.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw exception;
            }
        }
        for (int attempt = 1; ; attempt++) {
            try {
                copyPages(groupId);
                return true;
            } catch (KopraException exception) {
                if (attempt == MAX_PINNED_ATTEMPTS) {
                    throw exception;
                }
            }
        }
    }

    private void copyPages(String groupId) {
        Response pin = client.executeRead(
                groupId,
                ReadRequest.newBuilder()
                        .addQueries(STATE_QUERY)
                        .setCreatesPin(true)
                        .build(),
                timeout);
        GroupState state = parseState(pin);
        ReadRequest pinnedRead = ReadRequest.newBuilder()
                .setConsistency(Consistency.PINNED)
                .setPinId(pin.getPinId())
                .build();
        long chunkIndex = 0;
        for (Scan firstScan : SCANS) {
            for (Scan scan = firstScan; scan != null; ) {
                ReadRequest read = pinnedRead.toBuilder()
                        .addQueries(Query.newBuilder().setScanStoredRows(scan))
                        .build();
                QueryResult page = client.executeRead(groupId, read, timeout).getResults(0);
                BackupChunk.Builder chunk = createChunk(groupId, pin.getPosition(), state, chunkIndex++);
                addRows(chunk, state, page);
                scan = KeyRanges.continueScan(scan, page);
                chunkSink.accept(chunk.setIsLast(scan == null && firstScan.equals(SCANS.getLast()))
                        .build());
            }
        }
        // If this request is lost, the pin expires.
        var _ = client.getAsyncClient()
                .executeRead(
                        groupId, pinnedRead.toBuilder().setReleasesPin(true).build(), timeout);
    }

    private BackupChunk.Builder createChunk(String groupId, long position, GroupState state, long chunkIndex) {
        BackupChunk.Builder chunk = BackupChunk.newBuilder()
                .setGroupId(groupId)
                .setPosition(position)
                .setChunkIndex(chunkIndex)
                .setIsDeleted(state.getIsDeleted())
                .setStoredState(state.toByteString());
        if (chunkIndex == 0) {
            SetPlacement.Builder placement = chunk.getPlacementBuilder()
                    .setHomeSite(shardMap.getSites(state.getPlacement().getHomeSite())
                            .getName());
            for (int site = 0; site < shardMap.getSitesCount(); site++) {
                if (SiteSets.contains(state.getPlacement().getFullSites(), site)) {
                    placement.addFullSites(shardMap.getSites(site).getName());
                }
            }
        }
        return chunk;
    }

    private static void addRows(BackupChunk.Builder chunk, GroupState state, QueryResult page) {
        for (Row row : page.getRowsList()) {
            if (RowSpace.getUserSpace(state).containsKey(row.getKey())) {
                chunk.addUserRows(RowSpace.decodeRow(row));
            } else if (!RowSpace.getStagingSpace(state).containsKey(row.getKey())) {
                chunk.addInternalRows(row);
            }
        }
    }

    private static GroupState parseState(Response response) {
        return StoredMessages.parseMessage(
                GroupState.parser(), response.getResults(0).getValue());
    }

    private static Scan createScan(ByteString startKey, ByteString endKey) {
        return Scan.newBuilder()
                .setRange(KeyRanges.createRange(startKey, endKey))
                .setLimit(Limits.MAX_MESSAGES)
                .build();
    }
}

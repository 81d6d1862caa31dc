package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import io.kopra.api.EncodedFields;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Copies groups through a client while writes go on: at the cut of {@code cutEpoch}, or at a current position if it is 0. */
record GroupCopier(GroupClient client, long cutEpoch, PackWriter packs, MemoryBudget.Reservation reservation) {
    /** A pin is lost when its node restarts; the copy of the group then starts again. */
    private static final int MAX_ATTEMPTS = 3;

    private record Page(long clientPosition, GroupChunk chunk) {}

    /** Returns {@code listed} with the group's chunks, or null if the group does not exist. */
    @SuppressWarnings("UnusedVariable") // The assignment of null makes firstPage unreachable.
    @Nullable
    GroupEntry copyGroup(GroupEntry listed, boolean usesQueues) {
        String groupId = listed.getGroupId();
        for (int attempt = 1; ; attempt++) {
            Page firstPage = readPage(groupId, createRead(ByteString.EMPTY), usesQueues);
            if (firstPage.chunk().getFullSites() == 0) {
                return null;
            }
            GroupEntry.Builder entry = listed.toBuilder().clearChunkList();
            if (firstPage.chunk().getNextPageToken().isEmpty()) {
                addChunk(entry, firstPage);
                return entry.build();
            }
            try {
                Response pin =
                        client.executeRead(groupId, ReadRequest.newBuilder().setCreatesPin(true));
                try {
                    ByteString pageToken = ByteString.EMPTY;
                    if (firstPage.chunk().hasCutPosition() || pin.getPosition() == firstPage.clientPosition()) {
                        pageToken = addChunk(entry, firstPage);
                    }
                    // The reservation covers one chunk at a time.
                    firstPage = null;
                    copyPinnedChunks(entry, pin.getPinId(), pageToken, usesQueues);
                } finally {
                    client.releasePin(groupId, pin.getPinId());
                }
                return entry.build();
            } catch (KopraException exception) {
                if (attempt == MAX_ATTEMPTS) {
                    throw exception;
                }
            }
        }
    }

    private void copyPinnedChunks(GroupEntry.Builder entry, long pinId, ByteString firstPageToken, boolean usesQueues) {
        ByteString pageToken = firstPageToken;
        do {
            ReadRequest.Builder read =
                    createRead(pageToken).setConsistency(Consistency.PINNED).setPinId(pinId);
            // A group's messages precede its rows.
            pageToken = addChunk(entry, readPage(entry.getGroupId(), read, usesQueues && entry.getRowCount() == 0));
        } while (!pageToken.isEmpty());
    }

    /** The size of a response is unknown before it arrives, so one that may have messages reserves the maximum. */
    private Page readPage(String groupId, ReadRequest.Builder read, boolean mayHaveMessages) {
        return reservation.executeRead(requireBytes -> {
            if (mayHaveMessages) {
                requireBytes.accept(Limits.MAX_PAGE_BYTES + Limits.MAX_TRANSACTION_BYTES);
            }
            Response response = client.executeRead(groupId, read);
            if (mayHaveMessages) {
                ByteString encoded = response.getResults(0).getValue();
                requireBytes.accept(StoredGroup.estimateChunkBytes(
                        encoded.size(), EncodedFields.countFields(encoded, GroupChunk.getDescriptor())));
            }
            return new Page(response.getPosition(), GroupClient.parseChunk(response));
        });
    }

    /** Returns the token of the next chunk. */
    private ByteString addChunk(GroupEntry.Builder entry, Page page) {
        GroupChunk chunk = page.chunk();
        client.awaitBandwidth(chunk.getSerializedSize());
        entry.setClientPosition(page.clientPosition()).setIsUnwritten(chunk.getIsUnwritten());
        if (chunk.hasCutPosition()) {
            entry.setLogPosition(chunk.getCutPosition());
        }
        packs.writeChunk(entry, chunk);
        return chunk.getNextPageToken();
    }

    private ReadRequest.Builder createRead(ByteString pageToken) {
        return GroupClient.createExport(
                ExportGroup.newBuilder().setCutEpoch(cutEpoch).setPageToken(pageToken));
    }
}

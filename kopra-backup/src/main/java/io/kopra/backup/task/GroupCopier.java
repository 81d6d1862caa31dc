package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.backup.repository.PackWriter;
import org.jspecify.annotations.Nullable;

/** Copies groups through a client while writes go on: at the cut of {@code cutEpoch}, or at a current position if it is 0. */
record GroupCopier(GroupClient client, long cutEpoch, PackWriter packs) {
    /** A pin is lost when its node restarts; the copy of the group then starts again. */
    private static final int MAX_ATTEMPTS = 3;

    /** Returns {@code listed} with the group's chunks, or null if the group does not exist. */
    @Nullable
    GroupEntry copyGroup(GroupEntry listed) {
        for (int attempt = 1; ; attempt++) {
            Response response = client.executeRead(listed.getGroupId(), createRead(ByteString.EMPTY));
            GroupChunk chunk = GroupClient.parseChunk(response);
            if (chunk.getFullSites() == 0) {
                return null;
            }
            GroupEntry.Builder entry = listed.toBuilder().clearChunkList();
            if (chunk.getNextPageToken().isEmpty()) {
                addChunk(entry, response, chunk);
                return entry.build();
            }
            try {
                copyPinnedChunks(entry, response, chunk);
                return entry.build();
            } catch (KopraException exception) {
                if (attempt == MAX_ATTEMPTS) {
                    throw exception;
                }
            }
        }
    }

    private void copyPinnedChunks(GroupEntry.Builder entry, Response firstResponse, GroupChunk firstChunk) {
        String groupId = entry.getGroupId();
        Response pin = client.executeRead(groupId, ReadRequest.newBuilder().setCreatesPin(true));
        try {
            ByteString pageToken = ByteString.EMPTY;
            if (firstChunk.hasCutPosition() || pin.getPosition() == firstResponse.getPosition()) {
                pageToken = addChunk(entry, firstResponse, firstChunk);
            }
            do {
                Response response = client.executeRead(
                        groupId,
                        createRead(pageToken).setConsistency(Consistency.PINNED).setPinId(pin.getPinId()));
                pageToken = addChunk(entry, response, GroupClient.parseChunk(response));
            } while (!pageToken.isEmpty());
        } finally {
            client.releasePin(groupId, pin.getPinId());
        }
    }

    /** Returns the token of the next chunk. */
    private ByteString addChunk(GroupEntry.Builder entry, Response response, GroupChunk chunk) {
        client.awaitBandwidth(chunk.getSerializedSize());
        entry.setClientPosition(response.getPosition());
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

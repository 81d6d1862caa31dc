package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadScenarioTest {
    /** Of a group that was backed up before its sweep. Without a phase, it would be of release 0.5.0, and retain its chunks. */
    private static final ByteString COUNTING_STATE = GroupState.newBuilder()
            .setValueIndexPhase(ValueIndexPhase.VALUES_COUNTING)
            .build()
            .toByteString();

    private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(10);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup(
            ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), SCRUB_INTERVAL));

    @BeforeEach
    void allowUploadRows() {
        script.testbed
                .checker()
                .allowUnmodeledWrites(GROUP_ID, KeyRanges.createPrefixRange(StreamedValue.KEY_PREFIX.bytes()));
    }

    @Test
    void scrubberDeletesOnlyTheExpiredUploads() {
        long expiryMillis = SimulatedClock.START_WALL_MILLIS - StreamedValue.UPLOAD_TIMEOUT.toMillis();
        startUpload(expiryMillis - 2);
        startUpload(expiryMillis - 1);
        TransactionId recentId = startUpload(expiryMillis + Duration.ofHours(1).toMillis());
        assertThat(listKeys()).hasSize(6);

        script.runFor(3 * SCRUB_INTERVAL.toNanos());

        assertThat(listKeys()).containsExactly(StreamedValue.createMarkerKey(recentId), createChunkKey(recentId));
    }

    @Test
    void homeWhoseClockIsAheadKeepsAnUploadInProgress() {
        TransactionId uploadId = startUpload(SimulatedClock.START_WALL_MILLIS);

        script.getHardware(A).clock.stepWallClock(2 * StreamedValue.UPLOAD_TIMEOUT.toMillis());
        script.runFor(3 * SCRUB_INTERVAL.toNanos());

        assertThat(listKeys()).containsExactly(StreamedValue.createMarkerKey(uploadId), createChunkKey(uploadId));
    }

    @ParameterizedTest
    @ValueSource(ints = {ScriptedCluster.B, ScriptedCluster.C})
    void keepsAnUploadThatIsDatedByASiteWhoseClockIsBehindAllOthers(int site) {
        long offsetMillis = -2 * StreamedValue.UPLOAD_TIMEOUT.toMillis();
        script.getHardware(site).clock.stepWallClock(offsetMillis);
        TransactionId uploadId = startUpload(SimulatedClock.START_WALL_MILLIS + offsetMillis);

        script.runFor(3 * SCRUB_INTERVAL.toNanos());

        assertThat(listKeys()).containsExactly(StreamedValue.createMarkerKey(uploadId), createChunkKey(uploadId));
    }

    @Test
    void keepsAnUploadThatIsDatedByTheLeadersClock() throws InvalidProtocolBufferException {
        long id = script.testbed.registry().allocateId();
        long clientMillis =
                SimulatedClock.START_WALL_MILLIS - Duration.ofHours(25).toMillis();
        Response response = executeRequest(script.createRequest(GROUP_ID)
                .setCommit(script.testbed
                        .client()
                        .createCommit(id)
                        .setTransactionId(ActionRegistry.encodeTransactionId(clientMillis, id)
                                .bytes())
                        .setConditionalWrite(ConditionalWrite.newBuilder().setReturnsWallMillis(true))));
        startUpload(ConditionalWriteResult.parseFrom(response.getResult()).getWallMillis());

        script.runFor(3 * SCRUB_INTERVAL.toNanos());

        assertThat(listKeys()).as("the keys of the upload in progress").hasSize(2);
    }

    @Test
    void leaderDeletesTheUnreferencedChunksOfARestoredBackup() {
        script.testbed.checker().allowUnmodeledWrites(GROUP_ID, StreamedValue.KEY_PREFIX.getPrefixRange());
        StreamedValue value = new StreamedValue(ActionRegistry.encodeTransactionId(1, 1), 0);
        Key orphanKey = createChunkKey(ActionRegistry.encodeTransactionId(1, 2));
        Key key = Key.fromText("attachment");
        RestoreChunk.Builder chunk = RestoreChunk.newBuilder()
                .addRows(Mutations.createRow(key.bytes(), value.encodeReference()))
                .addRows(Mutations.createRow(createChunkKey(value.uploadId()).bytes(), ByteString.EMPTY))
                .addRows(Mutations.createRow(orphanKey.bytes(), ByteString.EMPTY))
                .setStoredState(COUNTING_STATE)
                .setIsLast(true);
        long id = script.testbed.registry().allocateId();

        executeRequest(script.createRequest(GROUP_ID)
                .setCommit(script.testbed.client().createCommit(id).setRestoreChunk(chunk)));
        script.runFor(Duration.ofSeconds(1).toNanos());

        assertThat(listKeys()).containsExactly(key, createChunkKey(value.uploadId()));
    }

    @Test
    void erasureWaitsUntilUnreferencedChunksAreDeleted() {
        int orphanCount = 80;
        ByteString content = ByteString.copyFrom(new byte[1 << 20]);
        for (int index = 0; index < orphanCount; index++) {
            Key orphanKey = createChunkKey(ActionRegistry.encodeTransactionId(1, index));
            RestoreChunk.Builder chunk = RestoreChunk.newBuilder()
                    .addRows(Mutations.createRow(orphanKey.bytes(), content))
                    .setStoredState(COUNTING_STATE)
                    .setChunkIndex(index)
                    .setIsLast(index == orphanCount - 1);
            long id = script.testbed.registry().allocateId();
            executeRequest(script.createRequest(GROUP_ID)
                    .setCommit(script.testbed.client().createCommit(id).setRestoreChunk(chunk)));
        }

        List<String> failures = new ArrayList<>();
        script.getMachine(A)
                .runOnNode(node -> node.prepareErasure(PrepareErasureRequest.getDefaultInstance(), failures::add));
        script.runUntil(() -> !failures.isEmpty());

        assertThat(failures).containsOnlyNulls();
        assertThat(listKeys()).isEmpty();
    }

    @Test
    void erasureFailsUntilRetainedValuesAreReleased() {
        script.testbed.checker().allowUnmodeledWrites(GROUP_ID, StreamedValue.KEY_PREFIX.getPrefixRange());
        Key orphanKey = createChunkKey(ActionRegistry.encodeTransactionId(1, 1));
        executeCommit(commit -> commit.setRestoreChunk(RestoreChunk.newBuilder()
                .addRows(Mutations.createRow(orphanKey.bytes(), ByteString.EMPTY))
                .setStoredState(ByteString.EMPTY)
                .setIsLast(true)));

        assertThat(findErasureFailure()).contains("such as " + GROUP_ID + ";", "kopra group release-values");

        executeCommit(commit -> commit.setConditionalWrite(new ConditionalWriteBuilder()
                .deleteRange(StreamedValue.RETENTION_KEYS)
                .build()));
        assertThat(findErasureFailure()).isNull();
        assertThat(listKeys()).isEmpty();
    }

    private void executeCommit(UnaryOperator<CommitRequest.Builder> setAction) {
        long id = script.testbed.registry().allocateId();
        executeRequest(script.createRequest(GROUP_ID)
                .setCommit(setAction.apply(script.testbed.client().createCommit(id))));
    }

    private @Nullable String findErasureFailure() {
        List<@Nullable String> failures = new ArrayList<>();
        script.getMachine(A)
                .runOnNode(node -> node.prepareErasure(PrepareErasureRequest.getDefaultInstance(), failures::add));
        script.runUntil(() -> !failures.isEmpty());
        return failures.getFirst();
    }

    private TransactionId startUpload(long creationMillis) {
        long id = script.testbed.registry().allocateId();
        TransactionId uploadId = ActionRegistry.encodeTransactionId(creationMillis, id);
        ConditionalWrite write = new ConditionalWriteBuilder()
                .putValue(StreamedValue.createMarkerKey(uploadId), uploadId.bytes())
                .putValue(createChunkKey(uploadId), ByteString.EMPTY)
                .build();
        executeRequest(script.createRequest(GROUP_ID)
                .setCommit(script.testbed.client().createCommit(id).setConditionalWrite(write)));
        return uploadId;
    }

    private static Key createChunkKey(TransactionId uploadId) {
        return StreamedValue.createChunkPrefix(uploadId).appendElements(0);
    }

    private List<Key> listKeys() {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().addQueries(Query.newBuilder().setScan(Scan.getDefaultInstance()));
        return executeRequest(script.createRequest(GROUP_ID).setRead(read)).getResults(0).getRowsList().stream()
                .map(row -> Key.fromBytes(row.getKey()))
                .toList();
    }

    private Response executeRequest(Request.Builder request) {
        return script.awaitSuccesses(List.of(script.execute(A, request.build())))
                .getFirst();
    }
}

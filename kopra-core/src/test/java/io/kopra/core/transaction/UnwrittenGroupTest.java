package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.HistoryIds;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnwrittenGroupTest {
    private final TestGroup group = createGroup();

    @Test
    void namedIdWithoutWritesLeavesPositionZeroAndKeepsItsResult() {
        Response first = group.submitCall(createNamedCall("check", createProcedureCommit("first")));
        Response repeat = group.submitCall(createNamedCall("check", createProcedureCommit("second")));

        assertThat(first.getPosition()).isZero();
        assertThat(repeat).isEqualTo(first);
        assertCanBeCreated(group);
    }

    @Test
    void cancelledIdLeavesPositionZeroAndNeverExecutes() {
        group.submitCall(
                createNamedCall("lost", createPut("key", "value").setBasePosition(HistoryIds.UNREACHABLE_POSITION)));

        assertThat(group.submitCall(createNamedCall("lost", createPut("key", "value")))
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.STALE_POSITION);
        assertCanBeCreated(group);
    }

    @Test
    void retryableRefusalTakesAPositionButDoesNotCreateTheGroup() {
        assertThat(group.submitCall(createNamedCall("later", createProcedureCommit("refuse")))
                        .getPosition())
                .isEqualTo(1);
        assertThat(GroupExistence.isUnwritten(group.state)).isTrue();

        group.submitCall(createCall(createPut("key", "value")));

        assertThat(GroupExistence.isUnwritten(group.state)).isFalse();
    }

    @Test
    void retryableRefusalAsTheFirstEntryLeavesTheGroupUnwritten() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        group.state = group.state.toBuilder()
                .setPlacement(Placement.newBuilder().setFullSites(1).setReaderSites(1))
                .build();
        CommitRequest.Builder commit = createCommit();
        commit.getProcedureCallBuilder().setName("not-installed");

        assertThat(group.submitCall(createNamedCall("first", commit)).getPosition())
                .isEqualTo(1);

        assertThat(GroupExistence.isUnwritten(group.state)).isTrue();
    }

    @Test
    void restoredRecordKeepsPositionZero() {
        Call call = createCall(createProcedureCommit("first"));
        Response first = group.submitCall(call);
        group.submitCall(createCall(createPut("key", "value")));

        group.restoreBackup(group.createBackup());

        assertThat(group.submitCall(call)).isEqualTo(first);
    }

    @Test
    void addedRecordsAnswerResendsAndLeavePositionZero() {
        Call call = createCall(createProcedureCommit("first"));
        Response first = group.submitCall(call);
        TestGroup target = createGroup();

        target.restoreBackup(group.createBackup().setAddsRecordsOnly(true));

        assertThat(target.submitCall(createCall(createProcedureCommit("second")
                        .setTransactionId(call.getRequest().getCommit().getTransactionId()))))
                .isEqualTo(first);
        assertCanBeCreated(target);
    }

    @Test
    void addedRecordsIncludeARefusalAbovePositionZero() {
        Call forbiddenSend = TestCalls.createNamedCall("send", TestCalls.createSend("x", List.of("other/bob")));
        group.submitCall(forbiddenSend.toBuilder().setGroupPrefix("tenant").build());
        TestGroup target = createGroup();

        target.restoreBackup(group.createBackup().setAddsRecordsOnly(true));

        assertThat(group.getPosition() - group.state.getHiddenEntryCount()).isEqualTo(1);
        assertThat(target.submitCall(forbiddenSend).getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertCanBeCreated(target);
    }

    @Test
    void addingRecordsLeavesAWrittenGroupAsItIs() {
        group.submitCall(createCall(createProcedureCommit("first")));
        RestoreChunk.Builder backup = group.createBackup().setAddsRecordsOnly(true);
        group.submitCall(createCall(createPut("key", "value")));

        assertThat(group.restoreBackup(backup).getPosition()).isEqualTo(1);
        assertThat(group.listUserRows()).containsExactly("key=value");
    }

    /** A node of the earlier release would keep the flag through a write. */
    @ParameterizedTest
    @ValueSource(ints = {ClusterVersions.TIMERS, ClusterVersions.RELEASE_0_7})
    void restoreMarksAnEmptiedGroupOnlyFromClusterVersion3(int clusterVersion) {
        group.clusterVersion = clusterVersion;
        group.submitCall(createCall(createPut("key", "value")));
        group.state = ClusterRestores.adoptGeneration(
                group.state,
                BackupState.newBuilder().setGeneration(1).setIsRestoring(true).build());
        RestoreChunk.Builder chunk = RestoreChunk.newBuilder()
                .setRestoreId(1)
                .setGeneration(1)
                .setIsLast(true)
                .setIsUnwritten(true);

        group.submitCall(createCall(createCommit().setRestoreChunk(chunk)).toBuilder()
                .setIsPrivileged(true)
                .build());

        assertThat(group.listUserRows()).isEmpty();
        assertThat(GroupExistence.isUnwritten(group.state)).isEqualTo(clusterVersion == ClusterVersions.RELEASE_0_7);
    }

    private static void assertCanBeCreated(TestGroup target) {
        assertThat(GroupExistence.isUnwritten(target.state)).isTrue();
        assertThat(target.submitCall(createCall(createPut("key", "value").setBasePosition(0)))
                        .getPosition())
                .isEqualTo(1);
        assertThat(target.listUserRows()).containsExactly("key=value");
        assertThat(GroupExistence.isUnwritten(target.state)).isFalse();
    }

    private static TestGroup createGroup() {
        TestGroup created = new TestGroup((_, argument) -> {
            if (argument.toStringUtf8().equals("refuse")) {
                throw ProcedureRefusedException.createRetryable("LATER", "Not now");
            }
            return argument;
        });
        created.clusterVersion = ClusterVersions.RELEASE_0_7;
        return created;
    }
}

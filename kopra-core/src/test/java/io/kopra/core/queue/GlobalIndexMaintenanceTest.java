package io.kopra.core.queue;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.BufferedTransaction;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.ReadVersion;
import io.kopra.api.TimerReader;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.Table;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.RowSpaceReader;
import io.kopra.core.transaction.TestGroup;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GlobalIndexMaintenanceTest {
    private static final String ADMIN_PREFIX = "";
    private static final String TENANT_PREFIX = "tenant/";
    private static final String GROUP_ID = "tenant/rows";
    private static final String INDEX_GROUP_ID = "tenant/index/0";
    private static final String FOREIGN_GROUP_ID = "other/index/0";
    private static final Table<Member> MEMBERS = createTable("tenant/index/");

    private final TestNetwork network = new TestNetwork(1, OutboxDispatcher.DEFAULT_MAX_STREAM_COUNT);
    private final TestGroup group = network.getGroup(GROUP_ID);

    @BeforeEach
    void enableVersion() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreRebuildsTheIndexInSteps(boolean hasSeveralChunks) {
        putMembers("first", 2_500);
        RestoreChunk.Builder backup = createBackup();
        putMembers("second", 2_500);
        assertThat(listAddresses(INDEX_GROUP_ID)).doesNotContain("first");

        if (hasSeveralChunks) {
            restoreChunk(backup.clone().setIsLast(false).clearStoredState());
            backup.setChunkIndex(1).clearRows().clearTimerRows();
        }
        restoreChunk(backup);

        assertThat(listAddresses(INDEX_GROUP_ID)).filteredOn("first"::equals).hasSize(2_500);
        assertThat(group.state.getTimers().getNextDueMillis()).isEqualTo(Limits.MAX_DUE_TIME.toEpochMilli());
        assertThat(group.state.getDeadLetterCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionRemovesTheEntries(boolean isRestore) {
        putMembers("private", 2_500);
        assertThat(listAddresses(INDEX_GROUP_ID)).hasSize(2_500);

        if (isRestore) {
            restoreChunk(RestoreChunk.newBuilder().setIsDeleted(true).setIsLast(true));
        } else {
            commitRequest(ADMIN_PREFIX, createGroupDelete());
        }

        assertThat(listAddresses(INDEX_GROUP_ID)).isEmpty();
        assertThat(group.state.getIsDeleted()).isTrue();
        assertThat(group.listStoredRows(RowSpace.OUTBOX_MESSAGES)).isEmpty();
    }

    @Test
    void adminsRestoreAndDeletionWriteNoGroupOutsideTheTenantsPrefix() {
        writeForeignDefinition();

        restoreChunk(createBackup());
        assertThat(group.state.getDeadLetterCount()).isOne();
        commitRequest(ADMIN_PREFIX, createGroupDelete());

        assertThat(network.getGroup(FOREIGN_GROUP_ID).getPosition()).isZero();
    }

    @Test
    void adminsBuildWritesNoIndexThatItDoesNotDeclare() {
        writeForeignDefinition();
        restoreChunk(createBackup().clearTimerRows().clearStoredState());
        Table<Member> plainTable = Table.createBuilder("member", Member.getDefaultInstance())
                .setPrimaryKey("member_id")
                .build();

        commitRequest(
                ADMIN_PREFIX,
                createCommit()
                        .setWrites(runTransaction(plainTable::buildIndexes).getWrites()));

        assertThat(network.getGroup(FOREIGN_GROUP_ID).getPosition()).isZero();
    }

    @Test
    void buildAddsTheTimerThatAnEarlierClusterVersionOmitted() {
        group.clusterVersion = ClusterVersions.FIRST;
        putMembers("private", 1);
        assertThat(group.state.hasTimers()).isFalse();
        group.clusterVersion = ClusterVersions.RELEASE_0_7;

        commitRequest(
                ADMIN_PREFIX,
                createCommit().setWrites(runTransaction(MEMBERS::buildIndexes).getWrites()));
        commitRequest(TENANT_PREFIX, createGroupDelete());

        assertThat(listAddresses(INDEX_GROUP_ID)).isEmpty();
    }

    @Test
    void malformedDefinitionDoesNotRefuseTheDeletion() {
        Key timerKey = Key.fromElements("kopra.index", "member", "address");
        BufferedTransaction transaction = runTransaction(
                writer -> writer.scheduleCall(timerKey, Limits.MAX_DUE_TIME, "kopra.rebuild-index", timerKey.bytes()));
        commitRequest(TENANT_PREFIX, createCommit().setWrites(transaction.getWrites()));

        commitRequest(ADMIN_PREFIX, createGroupDelete());

        assertThat(group.state.getIsDeleted()).isTrue();
    }

    /** Commits the row, schema and timer of an index in another tenant's groups, without the forbidden messages. */
    private void writeForeignDefinition() {
        BufferedTransaction transaction =
                runTransaction(writer -> createTable("other/index/").putRow(writer, createMember(1, "forged")));
        commitRequest(
                TENANT_PREFIX,
                createCommit().setWrites(transaction.getWrites().toBuilder().clearMessages()));
    }

    private void putMembers(String address, int memberCount) {
        List<Member> members = IntStream.range(0, memberCount)
                .mapToObj(memberId -> createMember(memberId, address))
                .toList();
        BufferedTransaction transaction = runTransaction(writer -> MEMBERS.putRows(writer, members));
        commitRequest(TENANT_PREFIX, createCommit().setWrites(transaction.getWrites()));
    }

    private BufferedTransaction runTransaction(Consumer<Transaction> body) {
        BufferedTransaction transaction = new BufferedTransaction(
                GROUP_ID,
                () -> new ReadVersion(group.getPosition(), group.state.getHistoryId(), group.state.getResetToken()),
                new RowSpaceReader(RowSpace.getUserSpace(group.state), group),
                TimerReader.NO_TIMERS);
        body.accept(transaction);
        return transaction;
    }

    private RestoreChunk.Builder createBackup() {
        List<Row> timerRows = group.listStoredRows(RowSpace.TIMERS).stream()
                .map(RowSpace::decodeRow)
                .toList();
        return group.createBackup()
                .setRestoreId(1)
                .clearTransactionRows()
                .clearRows()
                .addAllRows(listRows(GROUP_ID))
                .addAllTimerRows(timerRows);
    }

    private void restoreChunk(RestoreChunk.Builder chunk) {
        commitRequest(ADMIN_PREFIX, createCommit().setRestoreChunk(chunk));
    }

    private void commitRequest(String groupPrefix, CommitRequest.Builder commit) {
        assertThat(network.commitCall(createCall(GROUP_ID, commit).toBuilder()
                                .setGroupPrefix(groupPrefix)
                                .build())
                        .getError()
                        .getMessage())
                .isEmpty();
        network.runForMillis(10_000);
    }

    private List<Row> listRows(String groupId) {
        return network.getGroup(groupId)
                .executeQuery(Query.newBuilder().setScan(Scan.newBuilder().setLimit(Limits.MAX_PAGE_ROWS)))
                .getRowsList();
    }

    private List<String> listAddresses(String indexGroupId) {
        return listRows(indexGroupId).stream()
                .map(row -> Key.fromBytes(row.getKey()).getString(1))
                .toList();
    }

    private static Member createMember(int memberId, String address) {
        return Member.newBuilder().setMemberId(memberId).setAddress(address).build();
    }

    private static Table<Member> createTable(String indexGroupPrefix) {
        return Table.createBuilder("member", Member.getDefaultInstance())
                .setPrimaryKey("member_id")
                .addIndex(IndexDeclaration.declareGlobal("address", indexGroupPrefix, 1, "address"))
                .build();
    }
}

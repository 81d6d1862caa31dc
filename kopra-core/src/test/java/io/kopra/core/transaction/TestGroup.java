package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.KeyRanges;
import io.kopra.api.Procedure;
import io.kopra.api.RowReader;
import io.kopra.api.Transaction;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.KeyIds;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** One group in memory, in which every appended entry commits at once. */
public final class TestGroup implements RowReader {
    public static final long START_MILLIS = 1_800_000_000_000L;

    private static final RowReader NO_ROWS = new RowReader() {
        @Override
        public ByteString getValue(ByteString key) {
            return null;
        }

        @Override
        public QueryResult scanRows(Scan scan) {
            return QueryResult.getDefaultInstance();
        }
    };

    private final WriteBuffer storedRows = new WriteBuffer();
    private final Evaluator evaluator;

    private final List<Long> historyIds = new ArrayList<>(List.of(HistoryIds.NONE));
    public final List<Effects> log = new ArrayList<>();
    public GroupState state = GroupState.getDefaultInstance();
    public EvaluationContext.Proposer proposer = new EvaluationContext.Proposer(0, 0, 0, 0);
    public long wallMillis = START_MILLIS;

    /** How far {@link #wallMillis} is ahead of the other sites' clocks. */
    public long leaderClockOffsetMillis;

    public int clusterVersion = ClusterVersions.TIMERS;
    public ShardMap shardMap = ShardMap.getDefaultInstance();
    public int readCount;
    public RuntimeException readFailure;
    public long reservedBytes;

    public TestGroup() {
        this((transaction, argument) -> argument);
    }

    /** Installs {@code body} as the procedure {@link TestCalls#PROCEDURE_NAME}. */
    public TestGroup(BiFunction<Transaction, ByteString, ByteString> body) {
        Procedure procedure = new Procedure() {
            @Override
            public String getName() {
                return TestCalls.PROCEDURE_NAME;
            }

            @Override
            public ByteString execute(Transaction transaction, ByteString argument) {
                return body.apply(transaction, argument);
            }
        };
        evaluator = new Evaluator(
                NodeSettings.Timing.DEFAULT,
                NodeSettings.Capacity.DEFAULT_IDS_PER_FLOOR_RISE,
                new ActiveProcedures(_ -> Map.of(procedure.getName(), procedure), ProcedureState.getDefaultInstance()),
                version -> version <= clusterVersion,
                authority -> KeyIds.isRevoked(shardMap, authority));
    }

    public long getPosition() {
        return log.size();
    }

    public long getHistoryId(long position) {
        return historyIds.get((int) position);
    }

    public Evaluator getEvaluator() {
        return evaluator;
    }

    public EvaluationContext createContext() {
        return new EvaluationContext(
                getPosition(), proposer, state, this, wallMillis, wallMillis - leaderClockOffsetMillis);
    }

    public Response submitCall(Call call) {
        reservedBytes = 0;
        CallControl control = new CallControl(false, () -> {}, byteCount -> reservedBytes = byteCount);
        return applyEvaluation(evaluator.evaluateCall(call, createContext().withAction(this, control)));
    }

    public Response applyEvaluation(Evaluation evaluation) {
        if (evaluation instanceof Evaluation.Append append) {
            append.decodeEffects().getMutationsList().forEach(storedRows::applyMutation);
            log.add(append.decodeEffects());
            state = append.state();
            historyIds.add(state.getHistoryId());
        }
        return evaluation.response();
    }

    public QueryResult executeQuery(Query.Builder query) {
        return QueryExecutor.executeQueries(List.of(query.build()), state, this).getFirst();
    }

    /** Returns the user rows as {@code key=value}. */
    public List<String> listUserRows() {
        return executeQuery(Query.newBuilder().setScan(Scan.getDefaultInstance())).getRowsList().stream()
                .map(row -> row.getKey().toStringUtf8() + "=" + row.getValue().toStringUtf8())
                .toList();
    }

    /** Returns the group as the only chunk of a restore. */
    public RestoreChunk.Builder createBackup() {
        return RestoreChunk.newBuilder()
                .addAllRows(executeQuery(Query.newBuilder().setScan(Scan.getDefaultInstance()))
                        .getRowsList())
                .addAllTransactionRows(listStoredRows(RowSpace.TRANSACTION_IDS))
                .addAllTransactionRows(listStoredRows(RowSpace.getRestoredIdSpace(state)))
                .addAllTransactionRows(listStoredRows(RowSpace.SENT_MESSAGE_MARKERS))
                .setStoredState(state.toByteString())
                .setIsLast(true);
    }

    public Response restoreBackup(RestoreChunk.Builder chunk) {
        return submitCall(TestCalls.createCall(TestCalls.createCommit().setRestoreChunk(chunk)));
    }

    public List<Row> listStoredRows(RowSpace space) {
        return scanRows(Scan.newBuilder()
                        .setRange(space.encodeRange(KeyRanges.ALL_KEYS))
                        .setLimit(Integer.MAX_VALUE)
                        .build())
                .getRowsList();
    }

    GroupChunk exportChunk(ExportGroup query) {
        return StoredMessages.parseMessage(GroupChunk.parser(), GroupExport.exportChunk(query, state, this));
    }

    @Override
    public ByteString getValue(ByteString key) {
        return startRead().getValue(key);
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        return startRead().scanRows(scan);
    }

    private RowReader startRead() {
        readCount++;
        if (readFailure != null) {
            throw readFailure;
        }
        return storedRows.readThrough(NO_ROWS);
    }
}

package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test asks one node with a 460 MiB heap to hold over 800 MiB. The node may refuse, and must keep running. */
@Tag("multi-process")
class LargeReadsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int VALUE_COUNT = 12;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

    private static OwnedCluster owner;
    private static KopraClient client;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        ClusterOptions options = new ClusterOptions();
        options.trustsLocalClocks = true;
        options.siteCount = 1;
        options.nodeMemoryMib = 1024;
        options.procedureJars = List.of(ProcedureJars.compileJar(directory, """
                if (!argument.isEmpty()) {
                    throw new ProcedureRefusedException(argument.toStringUtf8(), "refused");
                }
                transaction.getValues(java.util.Collections.nCopies(500, Key.fromElements(0)));
                """));
        owner = OwnedCluster.startCluster(directory.resolve("cluster"), options);
        client = new KopraClient(owner.getCluster().loadClientConfig("a"));
    }

    @AfterAll
    static void stopNode() throws IOException {
        client.close();
        owner.close();
    }

    @Test
    void survivesConcurrentLargeReads() {
        writeValues("reads");
        ReadRequest read = createRead(VALUE_COUNT).build();
        awaitCalls(500, () -> client.getAsyncClient().executeRead("reads", read, Duration.ofSeconds(1)));
        assertThat(client.executeRead("reads", read, TIMEOUT).getResultsCount()).isEqualTo(VALUE_COUNT);
    }

    @Test
    void answersConcurrentScansOfManySmallRows() {
        Writes.Builder writes = Writes.newBuilder();
        IntStream.range(0, Limits.MAX_PAGE_ROWS)
                .forEach(index -> writes.addMutations(
                        Mutations.createPut(Key.fromElements(index).bytes(), VALUE.substring(0, 1))));
        client.commitWrites("scans", writes.build(), TIMEOUT).requireCommitted();
        Scan scan = Scan.newBuilder().setLimit(Limits.MAX_PAGE_ROWS).build();

        List<CompletableFuture<Integer>> rowCounts = Stream.generate(() -> client.getAsyncClient()
                        .scanPage("scans", scan, ReadMode.CURRENT, TIMEOUT)
                        .thenApply(response -> response.getResults(0).getRowsCount()))
                .limit(64)
                .toList();

        assertThat(rowCounts).map(CompletableFuture::join).containsOnly(Limits.MAX_PAGE_ROWS);
        ReadRequest manyScans = ReadRequest.newBuilder()
                .addAllQueries(Collections.nCopies(
                        100, Query.newBuilder().setScan(scan).build()))
                .build();
        assertThatThrownBy(() -> client.executeRead("scans", manyScans, TIMEOUT))
                .hasMessageContainingAll("LIMIT_EXCEEDED", "limit of " + Limits.MAX_READ_MEMORY_BYTES);
    }

    @Test
    void refusesConcurrentProceduresThatReadTooMuch() {
        List<String> groupIds =
                IntStream.range(0, 16).mapToObj(index -> "procedures" + index).toList();
        Writes put = Writes.newBuilder()
                .addMutations(Mutations.createPut(Key.fromElements(0).bytes(), VALUE))
                .build();
        groupIds.forEach(groupId -> client.commitWrites(groupId, put, TIMEOUT).requireCommitted());

        assertThat(groupIds.stream()
                        .map(groupId -> callRefusedProcedure(groupId, ""))
                        .toList())
                .map(CompletableFuture::join)
                .allSatisfy(error -> assertThat(error.getMessage())
                        .contains("LIMIT_EXCEEDED", "limit of " + Limits.MAX_READ_MEMORY_BYTES));
        assertThat(callRefusedProcedure(groupIds.getFirst(), "OWN_CODE").join())
                .returns(ErrorCode.CONDITION_FAILED, RequestError::getCode)
                .returns("OWN_CODE", RequestError::getRefusalCode);
    }

    @Test
    void survivesConcurrentWatchesOfLargeChange() {
        writeValues("watches");
        awaitCalls(
                500, () -> client.getAsyncClient().pollChanges("watches", 0, HistoryIds.NONE, Duration.ofSeconds(1)));
        assertThat(client.pollChanges("watches", 0, HistoryIds.NONE, TIMEOUT)
                        .getChanges(0)
                        .getMutationsCount())
                .isEqualTo(VALUE_COUNT);
    }

    @Test
    void survivesReadOnlyTransactionsThatStartAfterLargeWrites() {
        for (int count = 0; count < 70; count++) {
            long position = writeValues("pins");
            Response response =
                    client.executeRead("pins", createRead(0).setCreatesPin(true).build(), TIMEOUT);
            assertThat(response.getPosition()).isEqualTo(position);
        }
    }

    @Test
    void survivesConcurrentResendsOfCommitWithLargeResult() {
        ConditionalWriteBuilder write = new ConditionalWriteBuilder();
        IntStream.range(0, Limits.MAX_MUTATIONS).forEach(_ -> write.addLong(Key.fromText("sum"), 1L << 46));
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("sum").bytes());
        CommitOutcome expectedOutcome = client.executeCommit(
                        "resends", commit.setConditionalWrite(write.build()).build(), TIMEOUT)
                .requireCommitted();
        CommitRequest resend = commit.setWrites(Writes.getDefaultInstance()).build();
        awaitCalls(2_000, () -> client.getAsyncClient().executeCommit("resends", resend, Duration.ofSeconds(1)));
        assertThat(client.executeCommit("resends", resend, TIMEOUT)).isEqualTo(expectedOutcome);
    }

    private static long writeValues(String groupId) {
        Writes.Builder writes = Writes.newBuilder();
        IntStream.range(0, VALUE_COUNT)
                .forEach(index -> writes.addMutations(
                        Mutations.createPut(Key.fromElements(index).bytes(), VALUE)));
        return client.commitWrites(groupId, writes.build(), TIMEOUT)
                .requireCommitted()
                .position();
    }

    private static ReadRequest.Builder createRead(int valueCount) {
        ReadRequest.Builder read = ReadRequest.newBuilder();
        IntStream.range(0, valueCount)
                .forEach(index -> read.addQueries(
                        Query.newBuilder().setGet(Key.fromElements(index).bytes())));
        return read;
    }

    private static void awaitCalls(int callCount, Supplier<CompletableFuture<?>> call) {
        Stream.generate(call)
                .limit(callCount)
                .map(response -> response.handle((_, _) -> true))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static CompletableFuture<RequestError> callRefusedProcedure(String groupId, String argument) {
        return client.getAsyncClient()
                .callProcedure(groupId, ProcedureJars.PROCEDURE_NAME, ByteString.copyFromUtf8(argument), TIMEOUT)
                .thenApply(outcome -> ((CommitOutcome.Refused) outcome).error());
    }
}

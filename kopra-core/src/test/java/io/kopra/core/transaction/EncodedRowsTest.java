package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large commits and long pages stay encoded, and must behave like the decoded ones. */
class EncodedRowsTest {
    private static final int ROW_COUNT = 3_000;

    private final TestGroup group = new TestGroup();

    @Test
    void encodedWritesHaveTheEffectsOfDecodedOnes() {
        List<Mutation> puts = createPuts(_ -> 3);
        Call call = createCall(puts);

        assertThat(Evaluator.isShort(call, group.createContext())).isFalse();
        assertThat(Evaluator.isDeleteOnly(call)).isFalse();
        assertThat(group.submitCall(call).getPosition()).isEqualTo(1);
        assertThat(group.executeQuery(
                                Query.newBuilder().setScan(Scan.newBuilder().setLimit(2 * ROW_COUNT)))
                        .getRowsList())
                .isEqualTo(puts.stream().map(Mutation::getPut).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void slicedPageEqualsWholePage(int laterValueBytes) {
        assertThat(group.submitCall(createCall(createPuts(index -> index < 1_500 ? 1 : laterValueBytes)))
                        .hasError())
                .isFalse();
        for (int limit : List.of(1, 128, 129, 1_128, ROW_COUNT, 2 * ROW_COUNT)) {
            for (boolean isReverse : List.of(false, true)) {
                Scan scan = Scan.newBuilder()
                        .setLimit(limit)
                        .setIsReverse(isReverse)
                        .build();
                assertThat(EncodedPages.scanRows(group, scan).toByteArray())
                        .isEqualTo(group.scanRows(scan).toByteArray());
            }
        }
    }

    private static List<Mutation> createPuts(IntUnaryOperator valueBytes) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> Mutations.createPut(
                        Key.fromElements(index).bytes(), ByteString.copyFrom(new byte[valueBytes.applyAsInt(index)])))
                .toList();
    }

    private static Call createCall(List<Mutation> mutations) {
        Call.Builder call =
                TestCalls.createCall(TestCalls.createCommit().setWrites(Writes.getDefaultInstance())).toBuilder();
        Lists.partition(mutations, 700)
                .forEach(chunk -> call.addEncodedWrites(
                        Writes.newBuilder().addAllMutations(chunk).build().toByteString()));
        return call.build();
    }
}

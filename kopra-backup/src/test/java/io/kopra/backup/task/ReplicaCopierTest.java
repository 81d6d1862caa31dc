package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.backup.repository.MemoryStore;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.MemoryBudget;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.junit.TestPorts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCopierTest {
    private static final long POSITION = 5;

    /** A replica that lacks only hidden entries has the current position, and another history id. */
    @ParameterizedTest
    @CsvSource({"7, true", "6, false"})
    void copiesOnlyAReplicaWithTheStateOfTheCurrentRead(long replicaHistoryId, boolean isCopied) {
        TaskHost host = new TaskHost() {
            @Override
            public GroupView openGroup(String groupId, long cutEpoch, long minClientPosition) {
                return new EmptyView(replicaHistoryId);
            }
        };
        Repository repository = new Repository(new MemoryStore());
        // The copier sends no request, so the client never connects.
        try (KopraClient client = new KopraClient(
                new ClientConfig("a", Map.of("a", List.of(TestPorts.reserveAddress())), null, Map.of()))) {
            GroupClient groupClient = new GroupClient(client, Duration.ofMinutes(1));
            boolean hasEntry = new MemoryBudget(MemoryBudget.DEFAULT_BYTES)
                    .callWithReservation(
                            0,
                            reservation -> new ReplicaCopier(
                                                    host,
                                                    groupClient,
                                                    1,
                                                    repository,
                                                    new PackWriter(repository),
                                                    reservation)
                                            .copyGroup(
                                                    GroupEntry.newBuilder()
                                                            .setGroupId("mailbox")
                                                            .build(),
                                                    POSITION,
                                                    7)
                                    != null);

            assertThat(hasEntry).isEqualTo(isCopied);
        }
    }

    private record EmptyView(long historyId) implements TaskHost.GroupView {
        @Override
        public GroupChunk getHead() {
            return GroupChunk.newBuilder().setHistoryId(historyId).build();
        }

        @Override
        public long getClientPosition() {
            return POSITION;
        }

        @Override
        public GroupChunk readChunk(ByteString pageToken, LongConsumer requireBytes) {
            return GroupChunk.getDefaultInstance();
        }

        @Override
        public OptionalLong computeFingerprint(ByteString pageToken, ByteString nextPageToken) {
            return OptionalLong.empty();
        }

        @Override
        public void close() {}
    }
}

package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.client.ClientConfig;
import io.kopra.client.ClientOptions;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class GroupClientTest {
    private static final RestoreChunk CHUNK = RestoreChunk.newBuilder()
            .addAllRows(Collections.nCopies(
                    8, Mutations.createRow(ByteString.EMPTY, ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]))))
            .build();
    private static final int COMMIT_COUNT =
            Math.toIntExact(ClientOptions.DEFAULT.maxInFlightBytes() / CHUNK.getSerializedSize() + 8);

    /** The server never answers, so each submitted commit is in flight until the client closes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsWaitBelowTheInFlightLimitOfTheClient(boolean interruptsCallers)
            throws IOException, InterruptedException {
        Queue<String> errorMessages = new ConcurrentLinkedQueue<>();
        List<Thread> threads = new ArrayList<>();
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                KopraClient client = new KopraClient(new ClientConfig(
                        "a", Map.of("a", List.of("127.0.0.1:" + server.getLocalPort())), null, Map.of()))) {
            GroupClient groupClient = new GroupClient(client, Duration.ofMinutes(5));
            for (int index = 0; index < COMMIT_COUNT; index++) {
                Thread thread = Thread.ofPlatform().daemon().start(() -> {
                    try {
                        groupClient.executeCommit(
                                "mailbox", CommitRequest.newBuilder().setRestoreChunk(CHUNK));
                    } catch (RuntimeException exception) {
                        errorMessages.add(exception.toString());
                    }
                });
                threads.add(thread);
                while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
                    Thread.sleep(1);
                }
                if (interruptsCallers) {
                    thread.interrupt();
                    thread.join();
                }
            }
        }

        // A waiting commit ends only if the failed ones have released their permits.
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(errorMessages).hasSize(COMMIT_COUNT).noneMatch(message -> message.contains("in-flight limit"));
    }
}

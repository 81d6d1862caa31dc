package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class ChildStallTest {
    private final String address = TestPorts.reserveAddress();

    @TempDir
    private Path directory;

    @TempDir
    private Path signalDirectory;

    @Test
    void answersOverloadedWhileAChildProcessInitializesAClassAndKeepsThatProcess() throws Exception {
        ClientConfig config = new ClientConfig("a", Map.of("a", List.of(address)), null, Map.of());
        try (NodeServer _ = startNode();
                AdminClient admin = new AdminClient(config);
                KopraClient client = new KopraClient(config)) {
            List<Site> sites = List.of(Site.newBuilder().setName("a").build());
            List<Member> members = List.of(
                    Member.newBuilder().setNodeName("a1").setAddress(address).build());
            admin.initializeNode(address, ShardMaps.createShardMap("test", sites, members, 1), TIMEOUT)
                    .join();
            waitUntil("the initializer starts", () -> {
                var _ = sendCall(admin, "first");
                return !listSignalFiles().isEmpty();
            });
            List<String> startFiles = listSignalFiles();

            RequestError error = sendCall(admin, "second");

            assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(error.getMessage()).contains("made no progress");

            Files.createFile(signalDirectory.resolve(BlockedInitializerProcedure.RELEASE_FILE));
            ByteString pid = client.callProcedure("second", BlockedInitializerProcedure.NAME, createArgument(), TIMEOUT)
                    .requireCommitted()
                    .result();
            assertThat(startFiles).containsExactly("started-" + pid.toStringUtf8());
        }
    }

    private NodeServer startNode() throws Exception {
        return NodeServer.start(NodeConfig.newBuilder("a1", address, directory.resolve("a1"))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setProcedureJars(List.of(StatefulProcedure.writeJar(directory, BlockedInitializerProcedure.class)))
                .build());
    }

    /** Returns the error of one attempt, which {@link KopraClient} would repeat. */
    private RequestError sendCall(AdminClient admin, String groupId) {
        Request request = Request.newBuilder()
                .setGroupId(groupId)
                .setTimeoutMillis((int) TIMEOUT.toMillis())
                .setCommit(CommitRequest.newBuilder()
                        .setTransactionId(TransactionId.generateId(System.currentTimeMillis())
                                .bytes())
                        .setProcedureCall(ProcedureCall.newBuilder()
                                .setName(BlockedInitializerProcedure.NAME)
                                .setArgument(createArgument())))
                .build();
        return admin.callMethod(address, KopraGrpc.getExecuteMethod(), request, TIMEOUT)
                .join()
                .getError();
    }

    private ByteString createArgument() {
        return ByteString.copyFromUtf8(signalDirectory.toString());
    }

    private List<String> listSignalFiles() throws IOException {
        try (Stream<Path> files = Files.list(signalDirectory)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }
}

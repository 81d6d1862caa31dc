package io.kopra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.cli.Cli;
import io.kopra.cli.Main;
import io.kopra.cli.deploy.Deployment;
import io.kopra.cli.deploy.HostsFile;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that consist of several processes. */
@Tag("multi-process")
@Timeout(240)
class SeveralMembersTest {
    private static final long GIB = 1L << 30;

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void killProcesses() {
        processes.forEach(SeveralMembersTest::killNode);
    }

    /** Like the proxy of a local cluster, it keeps other clusters out of the range. */
    @AutoClose
    @SuppressWarnings("UnusedVariable")
    private ServerSocket rangeReservation;

    @Test
    void defaultCountFollowsTheMachineUnlessDataExists() throws IOException {
        NodeConfig config =
                NodeConfig.newBuilder("a1", "a1.invalid:7400", directory).build();
        NodeConfig loopbackConfig =
                NodeConfig.newBuilder("a1", "127.0.0.1:7400", directory).build();

        assertThat(NodeMembers.chooseMemberCount(config, 15, 128 * GIB)).isEqualTo(1);
        assertThat(NodeMembers.chooseMemberCount(config, 32, 128 * GIB)).isEqualTo(8);
        assertThat(NodeMembers.chooseMemberCount(config, 32, 8 * GIB)).isEqualTo(2);
        assertThat(NodeMembers.chooseMemberCount(loopbackConfig, 32, 128 * GIB)).isEqualTo(1);
        Files.writeString(directory.resolve("FORMAT"), "kopra-data 6\n");
        assertThat(NodeMembers.chooseMemberCount(config, 32, 128 * GIB)).isEqualTo(1);
    }

    @Test
    void nodeWithTwoMembersIsInitializedStoppedAndMovedAsOne() throws Exception {
        int basePort = PortPlan.chooseFreePlan(Topology.createTopology(new ClusterOptions()))
                .basePort();
        rangeReservation = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress());
        int port = basePort + 1;
        Deployment deployment = new Deployment(directory.resolve("deployment"));
        deployment.renderFiles(new HostsFile(
                List.of(
                        new HostsFile.Node("a1", "a", "127.0.0.1:" + port),
                        new HostsFile.Node("b1", "b", "127.0.0.1:" + (port + 2)),
                        new HostsFile.Node("c1", "c", "127.0.0.1:" + (port + 3))),
                directory.resolve("data")));
        Path configFile = deployment.getNodeDirectory("a1").resolve("node.yaml");
        NodeConfig config = NodeConfig.loadFile(configFile).toBuilder()
                .setMembers(new NodeConfig.MembersConfig(2, 1))
                .build();
        config.writeFile(configFile);
        Process node = startNode(configFile);
        startNode(deployment.getNodeDirectory("b1").resolve("node.yaml"));
        startNode(deployment.getNodeDirectory("c1").resolve("node.yaml"));
        Cli cli = Cli.createWithArguments("--config", deployment.getClientConfigFile(), "--timeout", 60);

        cli.runJson("init", "--shards", 8).requireSuccess();
        cli.runJson("put", "group", "key", "first-value").requireSuccess();
        cli.waitUntilFullyReplicated();
        assertThat(listMemberIds(cli)).containsExactly(1, 2, 3, 4);
        assertThat(cli.runJson("status").requireSuccess().get("live_node_count").getAsInt())
                .isEqualTo(3);

        List<ProcessHandle> siblings = node.children().toList();
        node.toHandle().destroy();
        assertThat(node.waitFor()).isZero();
        assertThat(siblings).hasSize(1).noneMatch(ProcessHandle::isAlive);

        config.toBuilder()
                .setMembers(new NodeConfig.MembersConfig(3, 1))
                .build()
                .writeFile(configFile);
        TestClusters.runNode(configFile).requireError(1, "IO_ERROR", "member_count is 3");

        String newAddress = "127.0.0.1:" + (port + 4);
        config.toBuilder("a1", newAddress, config.storage().dataDirectory())
                .setPreviousAddress(config.network().address())
                .setListenAddress(newAddress)
                .build()
                .writeFile(configFile);
        Process movedNode = startNode(configFile);
        cli.runJson("node", "set-address", "a1", newAddress).requireSuccess();
        cli.waitUntilFullyReplicated();
        assertThat(listMemberIds(cli)).containsExactly(1, 2, 3, 4);
        assertThat(cli.runJson("get", "group", "key")
                        .requireSuccess()
                        .get("value")
                        .getAsString())
                .isEqualTo("first-value");

        movedNode.children().forEach(ProcessHandle::destroyForcibly);
        assertThat(movedNode.waitFor()).isNotZero();
    }

    private static List<Integer> listMemberIds(Cli cli) {
        return cli.runJson("node", "list").requireSuccess().getAsJsonArray("nodes").asList().stream()
                .map(member -> member.getAsJsonObject().get("member_id").getAsInt())
                .toList();
    }

    private Process startNode(Path configFile) throws IOException {
        processes.add(TestClusters.startJava(Main.class, "start", "--config", configFile.toString()));
        return processes.getLast();
    }

    /** The other members exit by themselves. */
    private static void killNode(Process process) {
        List<ProcessHandle> siblings = process.children().toList();
        process.destroyForcibly().onExit().join();
        siblings.forEach(sibling -> sibling.onExit().join());
    }
}

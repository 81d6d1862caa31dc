package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** a1 and b1 have been declared lost and have not rejoined. c1 is the survivor. */
class UnfinishedRecoveryTest {
    private static final ShardMap SHARD_MAP = ShardMap.newBuilder()
            .addMembers(createMember(3, "c1", MemberState.ACTIVE))
            .addMembers(createMember(4, "a1", MemberState.INVITED))
            .addMembers(createMember(5, "b1", MemberState.INVITED))
            .addShards(Shard.newBuilder()
                    .addAllMemberIds(List.of(4, 5, 3))
                    .setJoiningSites(0b011)
                    .addJoins(Join.newBuilder().setSite(0).setIsVacant(true))
                    .addJoins(Join.newBuilder().setSite(1).setIsVacant(true))
                    .setIsRecovering(true))
            .build();

    @Test
    void refusalToReplaceAFailedSurvivorNamesTheCommandThatGivesItUp() {
        View view = new View(SHARD_MAP, Map.of());
        NodeCommand.Replace replace = new NodeCommand.Replace();
        NodeCommand.Decommission decommission = new NodeCommand.Decommission();
        replace.nodeName = "c1";
        decommission.nodeName = "c1";
        try (AdminClient client =
                new AdminClient(new ClientConfig("c", Map.of("c", List.of("c1.invalid:1")), null, Map.of()))) {
            MembershipAdmin admin = new MembershipAdmin(client, Duration.ZERO);

            assertThatThrownBy(() -> replace.createChanges(admin, view))
                    .hasMessageContaining("`kopra node recover c1`");
            assertThatThrownBy(() -> decommission.createChanges(admin, view))
                    .hasMessageContaining("`kopra node recover c1`");
            assertThatCode(() -> NodeCommand.checkRecoveryIsUnaffected(view, "a1"))
                    .doesNotThrowAnyException();
            decommission.nodeName = "a1";
            assertThatCode(() -> decommission.createChanges(admin, view)).doesNotThrowAnyException();
        }
    }

    @Test
    void repeatedRecoveryIsAcceptedAndDeclaresNoMemberLost() {
        View view = new View(
                SHARD_MAP, Map.of(3, NodeStatus.newBuilder().setMemberId(3).build()));
        NodeCommand.Recover command = new NodeCommand.Recover();
        command.lostNames = Set.of("a1", "b1");
        try (AdminClient client =
                new AdminClient(new ClientConfig("c", Map.of("c", List.of("c1.invalid:1")), null, Map.of()))) {
            MembershipAdmin admin = new MembershipAdmin(client, Duration.ZERO);
            assertThatThrownBy(() -> command.createChanges(admin, view))
                    .hasMessageContainingAll("1 of 1 shards have lost a majority", "positions can repeat");

            command.acceptsDataLoss = true;

            assertThat(command.createChanges(admin, view)
                            .getFirst()
                            .getDeclareLost()
                            .getMemberIdsList())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryIsAcceptedWhileALostNodeIsRebuilt(boolean hasOtherNodeFinished) {
        ShardMap.Builder shardMap = SHARD_MAP.toBuilder();
        shardMap.getMembersBuilder(1).setState(MemberState.ACTIVE).setAdmissionToken(1);
        shardMap.getShardsBuilder(0).getJoinsBuilder(0).clearIsVacant();
        if (hasOtherNodeFinished) {
            shardMap.getShardsBuilder(0).removeJoins(0).setJoiningSites(0b010);
        }
        View view = new View(
                shardMap.build(),
                Map.of(
                        3, NodeStatus.newBuilder().setMemberId(3).build(),
                        4, NodeStatus.newBuilder().setMemberId(4).build()));
        NodeCommand.Recover command = new NodeCommand.Recover();
        command.lostNames = Set.of("a1", "b1");
        command.acceptsDataLoss = true;
        try (AdminClient client =
                new AdminClient(new ClientConfig("c", Map.of("c", List.of("c1.invalid:1")), null, Map.of()))) {
            MembershipAdmin admin = new MembershipAdmin(client, Duration.ZERO);

            assertThat(command.createChanges(admin, view)
                            .getFirst()
                            .getDeclareLost()
                            .getMemberIdsList())
                    .isEmpty();
            assertThat(command.describeSkippedArguments(view))
                    .singleElement()
                    .asString()
                    .contains("Node a1 answers with its data", "not declared lost");

            command.lostNames = Set.of("c1");
            assertThatThrownBy(() -> command.createChanges(admin, view))
                    .hasMessageContaining("c1 answers and has its data");
        }
    }

    @Test
    void repeatedRecoveryRefusesToSkipASurvivorThatHasNeverRejoined() {
        View view = new View(
                SHARD_MAP, Map.of(3, NodeStatus.newBuilder().setMemberId(3).build()));
        NodeCommand.Recover command = new NodeCommand.Recover();
        command.lostNames = Set.of("a1", "b1", "c1");
        command.acceptsDataLoss = true;
        try (AdminClient client =
                new AdminClient(new ClientConfig("c", Map.of("c", List.of("c1.invalid:1")), null, Map.of()))) {
            MembershipAdmin admin = new MembershipAdmin(client, Duration.ZERO);

            assertThatThrownBy(() -> command.createChanges(admin, view))
                    .hasMessageContaining("c1 answers and has its data");
        }
    }

    private static Member createMember(int memberId, String nodeName, MemberState state) {
        return Member.newBuilder()
                .setMemberId(memberId)
                .setNodeName(nodeName)
                .setSite(nodeName.charAt(0) - 'a')
                .setState(state)
                .build();
    }
}

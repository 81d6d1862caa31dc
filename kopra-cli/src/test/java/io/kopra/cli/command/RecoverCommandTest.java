package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One node with two members, of which only the second has its data. No test makes a connection. */
class RecoverCommandTest {
    private static final View VIEW = new View(
            createShardMap(), Map.of(2, NodeStatus.newBuilder().setMemberId(2).build()));

    private final AdminClient client =
            new AdminClient(new ClientConfig("a", Map.of("a", List.of("a1.invalid:1")), null, Map.of()));
    private final MembershipAdmin admin = new MembershipAdmin(client, Duration.ZERO, NodeCommand::checkChangeIsSafe);

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void nodeNameDeclaresOnlyTheMembersWithoutDataLost() {
        NodeCommand.Recover command = createCommand();
        command.acceptsDataLoss = true;

        assertThat(command.createChanges(admin, VIEW)
                        .getFirst()
                        .getDeclareLost()
                        .getMemberIdsList())
                .containsExactly(1);
        assertThat(command.describeSkippedArguments(VIEW))
                .singleElement()
                .asString()
                .contains("a1+1");
    }

    @Test
    void nodeNameForcesOnlyTheMembersWithData() {
        NodeCommand.ForceStart command = new NodeCommand.ForceStart();
        command.nodeNames = Set.of("a1");
        command.acceptsDataLoss = true;

        assertThat(command.selectForcedMembers(VIEW)).map(Member::getNodeName).containsExactly("a1+1");
    }

    @Test
    void riskNamesTheProcedureVersionThatRemains() {
        assertThatThrownBy(() -> createCommand().createChanges(admin, VIEW))
                .hasMessageContainingAll("procedure version 4", "later deployment");
    }

    @Test
    void attemptIsRefusedIfItsViewShowsALostMemberWithItsData() {
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(2));

        assertThatThrownBy(() -> admin.submitChange(VIEW, change))
                .hasMessageContaining("a1+1 answers and has its data");
    }

    private static NodeCommand.Recover createCommand() {
        NodeCommand.Recover command = new NodeCommand.Recover();
        command.lostNames = Set.of("a1");
        return command;
    }

    private static ShardMap createShardMap() {
        ShardMap.Builder shardMap = ShardMap.newBuilder();
        shardMap.getProceduresBuilder().setActiveNumber(4);
        shardMap.addMembersBuilder().setMemberId(1).setNodeName("a1");
        shardMap.addMembersBuilder().setMemberId(2).setNodeName("a1+1");
        shardMap.addShardsBuilder().addMemberIds(1);
        shardMap.addShardsBuilder().addMemberIds(2);
        return shardMap.build();
    }
}

package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcedureRemovalTest {
    private static final List<String> NEW_NAMES = List.of("billing");

    @Test
    void refusesAnotherVersionWhileNoNodeHasLoadedTheActiveOne() {
        assertThatThrownBy(() -> ProcedureDeployer.requireNoRemoval(createView(List.of()), createState(2), NEW_NAMES))
                .hasMessageContaining("No node has loaded the active version 1");

        assertThatCode(() -> {
                    ProcedureDeployer.requireNoRemoval(createView(List.of()), createState(1), NEW_NAMES);
                    ProcedureDeployer.requireNoRemoval(createView(NEW_NAMES), createState(2), NEW_NAMES);
                })
                .doesNotThrowAnyException();
    }

    private static ProcedureState createState(int activeNumber) {
        return ProcedureState.newBuilder().setActiveNumber(activeNumber).build();
    }

    /** Version 1 is active, and the only node reports {@code loadedNames}. */
    private static MembershipAdmin.View createView(List<String> loadedNames) {
        NodeStatus status = NodeStatus.newBuilder()
                .setState(NodeState.RUNNING)
                .setProcedureVersion(1)
                .addAllProcedureNames(loadedNames)
                .build();
        return new MembershipAdmin.View(
                ShardMap.newBuilder().setProcedures(createState(1)).build(), Map.of(1, status));
    }
}

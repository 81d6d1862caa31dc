package io.kopra.server.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ShardMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JarRepairTest {
    private final ShardMap.Builder shardMap = ShardMap.newBuilder();
    private final List<String> restoredHashes = new ArrayList<>();
    private boolean isRecovering;
    private final JarRepair repair = new JarRepair(shardMap::build, (_, jarHash) -> {
        if (isRecovering) {
            throw new IOException("The shard has no majority");
        }
        restoredHashes.add(jarHash);
    });

    @Test
    void restoresTheActiveJarOnceAfterEachLossOfItsShard() {
        repair.runStep();
        shardMap.addShardsBuilder();
        shardMap.getProceduresBuilder().setActiveNumber(2);
        shardMap.getProceduresBuilder().addVersionsBuilder().setNumber(1).addJarHashes("inactive");
        shardMap.getProceduresBuilder().addVersionsBuilder().setNumber(2).addJarHashes("active");
        repair.runStep();
        assertThat(restoredHashes).isEmpty();

        shardMap.getShardsBuilder(0).setResetToken(7);
        isRecovering = true;
        repair.runStep();
        isRecovering = false;
        repair.runStep();
        repair.runStep();
        assertThat(restoredHashes).containsExactly("active");

        shardMap.getShardsBuilder(0).setResetToken(8);
        repair.runStep();
        assertThat(restoredHashes).containsExactly("active", "active");
    }
}

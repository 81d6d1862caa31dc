package io.kopra.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationListTest {
    private static final RevokedKey KEY =
            RevokedKey.newBuilder().setKeyHash("hash").build();
    private static final ShardMap FIRST_MAP =
            ShardMap.newBuilder().setClusterId("cluster").setVersion(1).build();
    private static final ShardMap REVOKING_MAP = createSuccessor(FIRST_MAP, KEY);
    private static final ShardMap OTHER_BRANCH = MapBranches.startBranch(
            FIRST_MAP, FIRST_MAP.toBuilder().setVersion(100).build());

    private final List<RevokedKey> repeatedKeys = new ArrayList<>();
    private ShardMap shardMap = REVOKING_MAP;

    @TempDir
    Path directory = Path.of("");

    @Test
    void successorMapUnrevokesAKey() {
        RevocationList list = openList();
        assertThat(list.refreshKeyHashes()).containsExactly("hash");

        shardMap = createSuccessor(REVOKING_MAP);

        assertThat(list.refreshKeyHashes()).isEmpty();
        assertThat(openList().refreshKeyHashes()).isEmpty();
        assertThat(repeatedKeys).isEmpty();
    }

    @Test
    void keyOfALostBranchStaysRevokedUntilTheNewBranchUnrevokesIt() {
        openList();
        shardMap = ShardMap.getDefaultInstance();
        assertThat(openList().refreshKeyHashes()).containsExactly("hash");
        shardMap = OTHER_BRANCH;
        openList();
        shardMap = createSuccessor(OTHER_BRANCH);
        RevocationList list = openList();

        assertThat(list.refreshKeyHashes()).containsExactly("hash");
        assertThat(list.findProblem()).isPresent();
        assertThat(repeatedKeys).containsExactly(KEY);

        shardMap = createSuccessor(shardMap, KEY);
        assertThat(list.refreshKeyHashes()).containsExactly("hash");
        assertThat(list.findProblem()).isEmpty();
        shardMap = createSuccessor(shardMap);
        assertThat(list.refreshKeyHashes()).isEmpty();
    }

    @Test
    void emptyNodeRefusesTheKeysOfItsPeersMapWithoutSavingThem() {
        shardMap = ShardMap.getDefaultInstance();

        assertThat(openList().refreshKeyHashes(REVOKING_MAP)).containsExactly("hash");

        assertThat(openList().refreshKeyHashes()).isEmpty();
    }

    @Test
    void anotherClusterInheritsNoKey() {
        RevocationList list = openList();
        shardMap = OTHER_BRANCH.toBuilder().setClusterId("other").build();

        assertThat(list.refreshKeyHashes()).isEmpty();
    }

    private RevocationList openList() {
        return new RevocationList(directory, () -> shardMap, repeatedKeys::add);
    }

    private static ShardMap createSuccessor(ShardMap parent, RevokedKey... keys) {
        return parent.toBuilder()
                .setVersion(parent.getVersion() + 1)
                .clearRevokedKeys()
                .addAllRevokedKeys(List.of(keys))
                .build();
    }
}

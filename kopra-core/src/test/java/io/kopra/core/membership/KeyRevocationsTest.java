package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;
import org.junit.jupiter.api.Test;

class KeyRevocationsTest {
    private static final RevokedKey KEY = RevokedKey.newBuilder()
            .setKeyHash("1".repeat(64))
            .setGroupPrefix("")
            .build();

    @Test
    void repeatedRevocationStoresThePermissionsFromClusterVersion3() {
        ShardMap olderMap = KeyRevocations.revokeKey(
                ShardMap.newBuilder()
                        .setClusterVersion(ClusterVersions.RELEASE_0_7 - 1)
                        .build(),
                KEY);
        assertThat(olderMap.getRevokedKeys(0).hasGroupPrefix()).isFalse();
        assertThat(KeyRevocations.revokeKey(olderMap, KEY)).isSameAs(olderMap);

        ShardMap shardMap = KeyRevocations.revokeKey(
                olderMap.toBuilder()
                        .setClusterVersion(ClusterVersions.RELEASE_0_7)
                        .build(),
                KEY);

        assertThat(shardMap.getRevokedKeysList()).containsExactly(KEY);
        assertThat(shardMap.getVersion()).isEqualTo(olderMap.getVersion() + 1);
        assertThat(KeyRevocations.revokeKey(shardMap, KEY)).isSameAs(shardMap);
    }
}

package io.kopra.core.membership;

import com.google.common.collect.Lists;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ClusterVersions;

/** Changes the revoked keys of a shard map. Each method returns {@code shardMap} itself if that already reflects the change. */
final class KeyRevocations {
    /** Every node stores the map, and every client fetches it. */
    static final int MAX_KEY_COUNT = 1_000;

    private static final int MAX_SUBJECT_CHARS = 1_000;

    private KeyRevocations() {}

    static ShardMap revokeKey(ShardMap shardMap, RevokedKey key) {
        if (!key.getKeyHash().matches("[0-9a-f]{64}") || key.getSubject().length() > MAX_SUBJECT_CHARS) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "key_hash must have 64 lowercase hexadecimal digits, and subject at most %d characters"
                            .formatted(MAX_SUBJECT_CHARS));
        }
        if (key.getGroupPrefix().length() > MAX_SUBJECT_CHARS) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "group_prefix must have at most %d characters".formatted(MAX_SUBJECT_CHARS));
        }
        if (shardMap.getClusterVersion() < ClusterVersions.RELEASE_0_7) {
            // No new message names its key yet, so the permissions would also stop all later messages of the key's
            // successor.
            key = key.toBuilder().clearGroupPrefix().clearIsPrivileged().build();
        }
        int index = findKeyIndex(shardMap, key.getKeyHash());
        if (index >= 0) {
            RevokedKey storedKey = shardMap.getRevokedKeys(index);
            return storedKey.hasGroupPrefix() || !key.hasGroupPrefix()
                    ? shardMap
                    : shardMap.toBuilder()
                            .setVersion(shardMap.getVersion() + 1)
                            .setRevokedKeys(
                                    index,
                                    storedKey.toBuilder()
                                            .setGroupPrefix(key.getGroupPrefix())
                                            .setIsPrivileged(key.getIsPrivileged()))
                            .build();
        }
        if (shardMap.getRevokedKeysCount() >= MAX_KEY_COUNT) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    MAX_KEY_COUNT
                            + " keys are revoked, which is the limit; run `kopra cert unrevoke` for expired ones");
        }
        return shardMap.toBuilder()
                .setVersion(shardMap.getVersion() + 1)
                .addRevokedKeys(key)
                .build();
    }

    static ShardMap unrevokeKey(ShardMap shardMap, String keyHash) {
        int index = findKeyIndex(shardMap, keyHash);
        return index < 0
                ? shardMap
                : shardMap.toBuilder()
                        .setVersion(shardMap.getVersion() + 1)
                        .removeRevokedKeys(index)
                        .build();
    }

    private static int findKeyIndex(ShardMap shardMap, String keyHash) {
        return Lists.transform(shardMap.getRevokedKeysList(), RevokedKey::getKeyHash)
                .indexOf(keyHash);
    }
}

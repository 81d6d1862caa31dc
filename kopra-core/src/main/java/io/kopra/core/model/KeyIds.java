package io.kopra.core.model;

import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.Authority;
import java.util.HexFormat;

/** A key id is the start of a {@code RevokedKey.key_hash}. Timers and queued messages store that of their caller. */
public final class KeyIds {
    private KeyIds() {}

    public static long parseKeyId(String keyHash) {
        return HexFormat.fromHexDigitsToLong(keyHash, 0, 2 * Long.BYTES);
    }

    /** An {@code authority} from before cluster version 3 names no key, so each revoked key with its permissions may be its key. */
    public static boolean isRevoked(ShardMap shardMap, Authority authority) {
        if (shardMap.getRevokedKeysCount() == 0) {
            return false;
        }
        if (authority.getKeyId() == 0) {
            return shardMap.getRevokedKeysList().stream()
                    .anyMatch(key -> key.hasGroupPrefix()
                            && key.getGroupPrefix().equals(authority.getGroupPrefix())
                            && key.getIsPrivileged() == authority.getIsPrivileged());
        }
        String hashPrefix = HexFormat.of().toHexDigits(authority.getKeyId());
        return shardMap.getRevokedKeysList().stream()
                .map(RevokedKey::getKeyHash)
                .anyMatch(keyHash -> keyHash.startsWith(hashPrefix));
    }
}

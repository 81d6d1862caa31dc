package io.kopra.core.model;

import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import java.util.HexFormat;

/** A key id is the start of a {@code RevokedKey.key_hash}. Timers and queued messages store that of their caller. */
public final class KeyIds {
    private KeyIds() {}

    public static long parseKeyId(String keyHash) {
        return HexFormat.fromHexDigitsToLong(keyHash, 0, 2 * Long.BYTES);
    }

    /** Returns false if {@code keyId} is 0, which stands for an unknown key. */
    public static boolean isRevoked(ShardMap shardMap, long keyId) {
        if (keyId == 0 || shardMap.getRevokedKeysCount() == 0) {
            return false;
        }
        String hashPrefix = HexFormat.of().toHexDigits(keyId);
        return shardMap.getRevokedKeysList().stream()
                .map(RevokedKey::getKeyHash)
                .anyMatch(keyHash -> keyHash.startsWith(hashPrefix));
    }
}

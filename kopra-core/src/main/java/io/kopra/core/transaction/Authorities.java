package io.kopra.core.transaction;

import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;

/** The groups that a caller may use, directly or through a chain of queued messages. */
public final class Authorities {
    private Authorities() {}

    public static Authority getAuthority(Call call) {
        return Authority.newBuilder()
                .setGroupPrefix(call.getGroupPrefix())
                .setIsPrivileged(call.getIsPrivileged())
                .build();
    }

    public static boolean hasAccess(Authority authority, String groupId) {
        return groupId.startsWith(authority.getGroupPrefix())
                && (authority.getIsPrivileged() || !groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX));
    }

    /** Throws {@code PERMISSION_DENIED} unless {@code authority} may use the group. */
    public static void checkAccess(Authority authority, String groupId) {
        if (!hasAccess(authority, groupId)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    groupId.startsWith(authority.getGroupPrefix())
                            ? "Group '%s' has the reserved prefix '%s'".formatted(groupId, Shards.SYSTEM_GROUP_PREFIX)
                            : "Group '%s' is outside the caller's prefix '%s'"
                                    .formatted(groupId, authority.getGroupPrefix()));
        }
    }

    /** Throws {@code PERMISSION_DENIED} for a system group, which only the nodes write. */
    public static void checkWritable(String groupId) {
        if (groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    "Group '%s' has the reserved prefix '%s', and only nodes write it"
                            .formatted(groupId, Shards.SYSTEM_GROUP_PREFIX));
        }
    }

    /** Returns what both may do. Both have access to one group, so the shorter prefix starts the longer. */
    static Authority intersectAuthorities(Authority first, Authority second) {
        boolean isFirstNarrower =
                first.getGroupPrefix().length() > second.getGroupPrefix().length();
        return Authority.newBuilder()
                .setGroupPrefix(isFirstNarrower ? first.getGroupPrefix() : second.getGroupPrefix())
                .setIsPrivileged(first.getIsPrivileged() && second.getIsPrivileged())
                .build();
    }
}

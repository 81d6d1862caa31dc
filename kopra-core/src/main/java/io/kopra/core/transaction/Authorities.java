package io.kopra.core.transaction;

import com.google.common.base.CharMatcher;
import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueueMessage;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;

/** The groups that a caller may use, directly or through a chain of queued messages. */
public final class Authorities {
    private static final char DEFAULT_SEPARATOR = '/';
    private static final CharMatcher SEPARATORS = CharMatcher.ascii()
            .and(CharMatcher.forPredicate(Character::isLetterOrDigit).negate())
            .precomputed();

    private Authorities() {}

    public static Authority getAuthority(Call call) {
        return Authority.newBuilder()
                .setGroupPrefix(call.getGroupPrefix())
                .setIsPrivileged(call.getIsPrivileged())
                .build();
    }

    public static boolean hasAccess(Authority authority, String groupId) {
        return matchesPrefix(groupId, authority.getGroupPrefix())
                && (authority.getIsPrivileged() || !groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX));
    }

    /**
     * Returns whether {@code groupId} starts with {@code prefix}, and the match ends at a separator or at the end of the id.
     * Only a slash may follow the prefix, because other punctuation occurs inside names: {@code ann} must not match
     * {@code ann.lee/inbox}.
     */
    private static boolean matchesPrefix(String groupId, String prefix) {
        int length = prefix.length();
        return length == 0
                || (groupId.startsWith(prefix)
                        && (groupId.length() == length
                                || groupId.charAt(length) == DEFAULT_SEPARATOR
                                || SEPARATORS.matches(prefix.charAt(length - 1))));
    }

    /** Throws {@code PERMISSION_DENIED} unless {@code authority} may use the group. */
    public static void checkAccess(Authority authority, String groupId) {
        if (!hasAccess(authority, groupId)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    matchesPrefix(groupId, authority.getGroupPrefix())
                            ? "Group '%s' has the reserved prefix '%s'".formatted(groupId, Shards.SYSTEM_GROUP_PREFIX)
                            : "Group '%s' is outside the caller's prefix '%s'"
                                    .formatted(groupId, authority.getGroupPrefix()));
        }
    }

    /** Throws {@code PERMISSION_DENIED} unless {@code authority} may write each receiver of {@code message}. */
    static void checkReceivers(QueueMessage message, Authority authority) {
        for (String receiverGroupId : message.getReceiverGroupIdsList()) {
            checkWritable(receiverGroupId);
            checkAccess(authority, receiverGroupId);
        }
    }

    /** Throws {@code PERMISSION_DENIED} for a system group that only the nodes write. */
    public static void checkWritable(String groupId) {
        if (Shards.isNodeOwnedGroup(groupId)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    "Group '%s' has the reserved prefix '%s', and only nodes write it"
                            .formatted(groupId, Shards.SYSTEM_GROUP_PREFIX));
        }
    }

    /** Returns {@code claimed}, which is part of the data of {@code caller}, without any permission that the caller lacks. */
    static Authority limitAuthority(Authority claimed, Authority caller) {
        boolean isInsidePrefix = matchesPrefix(claimed.getGroupPrefix(), caller.getGroupPrefix());
        return Authority.newBuilder()
                .setGroupPrefix(isInsidePrefix ? claimed.getGroupPrefix() : caller.getGroupPrefix())
                .setIsPrivileged(claimed.getIsPrivileged() && caller.getIsPrivileged())
                .setKeyId(claimed.getKeyId())
                .build();
    }

    /**
     * Returns the authority with which {@code caller} replays a dead letter of {@code groupId}. Release 0.5.0 matched a prefix at
     * any character, and so acknowledged messages from {@code ten/a} to {@code tenant/b}. An admin's replay confines such a
     * message to its receiver's side, here the prefix {@code tenant}.
     */
    static Authority computeReplayAuthority(Authority caller, Authority sender, String groupId) {
        String prefix = sender.getGroupPrefix();
        if (caller.getIsPrivileged() && groupId.startsWith(prefix) && !matchesPrefix(groupId, prefix)) {
            int separatorIndex = groupId.indexOf(DEFAULT_SEPARATOR, prefix.length());
            sender = sender.toBuilder()
                    .setGroupPrefix(separatorIndex < 0 ? groupId : groupId.substring(0, separatorIndex))
                    .build();
        }
        return intersectAuthorities(caller, sender, groupId);
    }

    /** Returns what both may do, with the key of {@code first}. Both must have access to {@code groupId}, so the shorter prefix matches all that the longer does. */
    static Authority intersectAuthorities(Authority first, Authority second, String groupId) {
        checkAccess(first, groupId);
        checkAccess(second, groupId);
        return limitAuthority(second, first).toBuilder()
                .setKeyId(first.getKeyId())
                .build();
    }
}

package io.kopra.mailstore;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Interprets an ACL of RFC 4314, which maps each identifier to the letters of its rights. */
public final class Acls {
    private static final String NEGATIVE_PREFIX = "-";
    private static final String GROUP_PREFIX = "$";

    private Acls() {}

    /** Uses the rule of logins and group ids. */
    public static String canonicalizeIdentifier(String identifier) {
        return identifier.toLowerCase(Locale.ROOT);
    }

    /**
     * Returns {@code acl} with canonical identifiers. Release 0.6.0 stored and
     * ignored identifiers with capitals. The order of such entries is unknown, so they can only remove rights.
     */
    public static Map<String, String> canonicalizeAcl(Map<String, String> acl) {
        Map<String, String> canonicalAcl = new TreeMap<>();
        acl.forEach((identifier, rights) -> {
            String key = canonicalizeIdentifier(identifier);
            if (key.startsWith(NEGATIVE_PREFIX)) {
                canonicalAcl.merge(key, rights, (first, second) -> first + removeRights(second, first));
            } else if (acl.containsKey(key)) {
                canonicalAcl.merge(
                        key, rights, (first, second) -> CharMatcher.anyOf(first).retainFrom(second));
            }
        });
        canonicalAcl.values().removeIf(String::isEmpty);
        return canonicalAcl;
    }

    /** Returns the rights of {@code grantee}, who is not the owner. A letter may repeat. */
    public static String computeRights(Map<String, String> acl, String grantee) {
        Map<String, String> canonicalAcl = canonicalizeAcl(acl);
        return removeRights(
                collectRights(canonicalAcl, "", grantee), collectRights(canonicalAcl, NEGATIVE_PREFIX, grantee));
    }

    private static String collectRights(Map<String, String> acl, String prefix, String grantee) {
        // As an identifier, such an address would mean the folder's owner, a group or a negative entry.
        boolean isReserved =
                grantee.equals("owner") || grantee.startsWith(GROUP_PREFIX) || grantee.startsWith(NEGATIVE_PREFIX);
        return acl.getOrDefault(prefix + "anyone", "")
                + acl.getOrDefault(prefix + "authenticated", "")
                + (isReserved ? "" : acl.getOrDefault(prefix + grantee, ""));
    }

    private static String removeRights(String rights, String removedRights) {
        return CharMatcher.anyOf(removedRights).removeFrom(rights);
    }
}

package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import java.security.MessageDigest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.Crypt;
import org.apache.commons.codec.digest.Md5Crypt;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;

/** The password field of a users file: plain text, or a hash as {@code openssl passwd}, {@code htpasswd} or Dovecot write it. */
record Password(Scheme scheme, String value) {
    /** The cost of SHA-crypt is quadratic in the password's length. */
    private static final int MAX_PASSWORD_BYTES = 1_024;

    private static final Pattern PLAIN_PREFIX =
            Pattern.compile("\\{(PLAIN|CLEAR|CLEARTEXT)}", Pattern.CASE_INSENSITIVE);
    private static final Pattern CRYPT_PREFIX = Pattern.compile("^\\{(\\w+-)?CRYPT}", Pattern.CASE_INSENSITIVE);

    /**
     * A password, then a UID, a GID, a comment, a home directory and perhaps further fields. With fewer fields, the text
     * may be a password such as {@code at:12:30}, of which a part must not log in.
     */
    private static final Pattern DOVECOT_FIELDS = Pattern.compile("^([^:]*)(:[\\w.-]*){2}:[^:]*:(/[^:]*)?(:.*)?$");

    /** The markers of an account without a password in /etc/passwd and /etc/shadow. */
    private static final Pattern LOCK_MARKER = Pattern.compile("[*!].*|x|NP|LK");

    /** Each form of text that may be a hash, or the start of one in a file that is being written. */
    private static final Pattern POSSIBLE_HASH = Pattern.compile(String.join(
            "|",
            "\\{[\\w.-]*(}.*)?", // {SCHEME}
            "\\$([\\w-]{0,4}|[\\w-]+[$,].*)", // $ID$
            "[\\w-]+\\$.*\\$.{16,}", // ALGORITHM$SALT$DIGEST
            "[./A-Za-z0-9]{13}|_[./A-Za-z0-9]{19}", // DES crypt
            "\\p{XDigit}{16}|\\p{XDigit}{32,}",
            "[+/A-Za-z0-9]{22,}={1,2}"));

    /** The end of a line of {@code htdigest}, which has a realm before its hash. */
    private static final Pattern REALM_AND_DIGEST = Pattern.compile(".*:\\p{XDigit}{32}");

    enum Scheme {
        PLAIN(".+"),
        /** No text logs in, but the account receives mail. */
        LOCKED(".*"),
        BCRYPT("\\$2[aby]\\$(0[4-9]|[12]\\d)\\$[./A-Za-z0-9]{53}"),
        SHA_CRYPT("\\$[56]\\$(rounds=\\d{1,9}\\$)?[./A-Za-z0-9]{1,16}\\$([./A-Za-z0-9]{43}){1,2}"),
        MD5_CRYPT("\\$(apr)?1\\$[./A-Za-z0-9]{1,8}\\$[./A-Za-z0-9]{22}");

        private final Pattern pattern;

        Scheme(String regex) {
            this.pattern = Pattern.compile(regex);
        }
    }

    /** Throws {@link IllegalArgumentException}, whose message never contains {@code field}. */
    static Password parseField(String field) {
        Matcher plainPrefix = PLAIN_PREFIX.matcher(field);
        if (plainPrefix.lookingAt()) {
            String text =
                    DOVECOT_FIELDS.matcher(field.substring(plainPrefix.end())).replaceFirst("$1");
            Preconditions.checkArgument(!text.isEmpty(), "the password is empty");
            return new Password(Scheme.PLAIN, text);
        }
        // Further fields, as in a shadow or Dovecot file, follow a colon.
        String firstField = field.split(":", 2)[0].strip();
        Preconditions.checkArgument(!firstField.isEmpty(), "the password is empty");
        String hash = CRYPT_PREFIX.matcher(firstField).replaceFirst("");
        if (LOCK_MARKER.matcher(hash).matches()) {
            return new Password(Scheme.LOCKED, "");
        }
        // A comment may follow a hash.
        if (!POSSIBLE_HASH.matcher(firstField.split("\\s+#", 2)[0]).matches()
                && !REALM_AND_DIGEST.matcher(field).matches()) {
            return new Password(Scheme.PLAIN, field);
        }
        return Stream.of(Scheme.BCRYPT, Scheme.SHA_CRYPT, Scheme.MD5_CRYPT)
                .filter(scheme -> scheme.pattern.matcher(hash).matches())
                .map(scheme -> new Password(scheme, hash))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException(
                                "the password looks like a hash, but is not a complete bcrypt ($2y$), "
                                        + "SHA-crypt ($6$, $5$) or MD5-crypt ($1$, $apr1$) hash; put {PLAIN} before a plain password of this form"));
    }

    boolean matchesText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (bytes.length > MAX_PASSWORD_BYTES) {
            return false;
        }
        return switch (scheme) {
            case PLAIN -> equalsValue(text);
            case LOCKED -> false;
            case BCRYPT -> OpenBSDBCrypt.checkPassword(value, bytes);
            case SHA_CRYPT, MD5_CRYPT ->
                equalsValue(value.startsWith("$apr1$") ? Md5Crypt.apr1Crypt(bytes, value) : Crypt.crypt(bytes, value));
        };
    }

    /** Returns whether this is a shorter start of the plain password {@code other}. */
    boolean isTruncationOf(Password other) {
        return scheme == Scheme.PLAIN
                && other.scheme == Scheme.PLAIN
                && !equals(other)
                && other.value.startsWith(value);
    }

    @Override
    public String toString() {
        return scheme.name();
    }

    private boolean equalsValue(String text) {
        return MessageDigest.isEqual(text.getBytes(UTF_8), value.getBytes(UTF_8));
    }
}

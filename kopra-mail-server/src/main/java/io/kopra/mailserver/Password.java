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
    private static final Pattern HASH_PREFIX = Pattern.compile("!*(\\{[A-Za-z][\\w.-]{2,}}.|\\$[\\w-]+\\$.{20})");

    enum Scheme {
        PLAIN(".+"),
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
        boolean hasPlainPrefix = plainPrefix.lookingAt();
        if (hasPlainPrefix || !HASH_PREFIX.matcher(field).lookingAt()) {
            String text = hasPlainPrefix ? field.substring(plainPrefix.end()) : field;
            Preconditions.checkArgument(!text.isEmpty(), "the password is empty");
            return new Password(Scheme.PLAIN, text);
        }
        // Further fields, as in a shadow or Dovecot file, follow a colon.
        String hash = CRYPT_PREFIX.matcher(field.split(":", 2)[0]).replaceFirst("");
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
            case BCRYPT -> OpenBSDBCrypt.checkPassword(value, bytes);
            case SHA_CRYPT, MD5_CRYPT ->
                equalsValue(value.startsWith("$apr1$") ? Md5Crypt.apr1Crypt(bytes, value) : Crypt.crypt(bytes, value));
        };
    }

    @Override
    public String toString() {
        return scheme.name();
    }

    private boolean equalsValue(String text) {
        return MessageDigest.isEqual(text.getBytes(UTF_8), value.getBytes(UTF_8));
    }
}

package io.kopra.backup.repository;

import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An id is the start time and a random suffix, so that clusters that share a repository never choose the same one. */
public final class BackupIds {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS").withZone(ZoneOffset.UTC);

    /** Format 2 has no suffix, and format 1 has only a random number. */
    private static final Pattern ID_PATTERN =
            Pattern.compile("(?<time>\\d{8}-\\d{6}-\\d{3})(-[0-9a-f]{8})?|[0-9a-f]{16}");

    private BackupIds() {}

    public static String generateId(long createdMillis) {
        return TIME_FORMAT.format(Instant.ofEpochMilli(createdMillis)) + "-"
                + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    }

    static boolean isValidId(String backupId) {
        return ID_PATTERN.matcher(backupId).matches();
    }

    /** Returns the latest time in {@code backupIds}, or 0. */
    public static long findLatestMillis(Collection<String> backupIds) {
        return backupIds.stream().mapToLong(BackupIds::parseMillis).max().orElse(0);
    }

    private static long parseMillis(String backupId) {
        Matcher matcher = ID_PATTERN.matcher(backupId);
        try {
            return matcher.matches() && matcher.group("time") != null
                    ? TIME_FORMAT.parse(matcher.group("time"), Instant::from).toEpochMilli()
                    : 0;
        } catch (DateTimeParseException _) {
            return 0;
        }
    }
}

package io.kopra.storage.wal;

import java.util.regex.Pattern;

/**
 * A preallocated file of frames. Its name says nothing of its position in the log, so reuse needs no rename.
 *
 * @param sizeBytes a multiple of the block size
 */
record Segment(String name, WalFile file, long sizeBytes) {
    private static final String NAME_PREFIX = "segment-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9]{1,18}");

    static boolean isSegmentName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    static String formatName(long fileNumber) {
        return NAME_PREFIX + fileNumber;
    }

    static long parseFileNumber(String name) {
        return Long.parseLong(name.substring(NAME_PREFIX.length()));
    }
}

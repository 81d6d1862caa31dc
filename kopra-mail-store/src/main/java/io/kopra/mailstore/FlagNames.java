package io.kopra.mailstore;

import com.google.common.collect.ImmutableSet;

/** The IMAP system flags. Any other flag is a keyword. */
public final class FlagNames {
    public static final String ANSWERED = "\\Answered";
    public static final String DRAFT = "\\Draft";
    public static final String FLAGGED = "\\Flagged";
    public static final String SEEN = "\\Seen";
    public static final String DELETED = "\\Deleted";
    public static final String RECENT = "\\Recent";

    static final ImmutableSet<String> SYSTEM_FLAGS = ImmutableSet.of(ANSWERED, DELETED, DRAFT, FLAGGED, RECENT, SEEN);

    private FlagNames() {}
}

package io.kopra.core.replica;

/** A reason why a replica needs attention with no client using it. The store indexes the groups of each kind. */
public enum WorkKind {
    /** It is marked, or should hold rows and does not, outside a backfill. */
    BEHIND(0),
    /** It has accepted entries that it does not know to be committed. */
    TAIL(1),
    /** It retains committed entries that are not known to be stable. */
    RETAINED(2),
    /** It holds rows, and they include undelivered messages. */
    OUTBOX(3),
    /** It is the group's home and has caught up, and another site has the highest known ballot. */
    NON_PREFERRED_LEADER(4),
    /** See {@link Replica#isBackfilling}. */
    BACKFILL(6);
    // Stores of data format 6 may have keys with tag 5.

    private final byte tag;

    WorkKind(int tag) {
        this.tag = (byte) tag;
    }

    byte getTag() {
        return tag;
    }

    int getMask() {
        return 1 << tag;
    }

    public boolean isIn(int kinds) {
        return (kinds & getMask()) != 0;
    }
}

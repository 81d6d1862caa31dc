package io.kopra.core.membership.startup;

/** What a {@link Resync} does with a group whose rows at the stable position no source has. */
public enum LostRowsPolicy {
    /** The resync does not finish. */
    WAIT,
    /** The start is forced, and can still be withdrawn. The replica keeps its rows and its log until a repeated resync. */
    POSTPONE,
    /** A shard map has committed the forced start. The group continues from the latest remaining rows, or from none. */
    GIVE_UP
}

package io.kopra.core.replica;

/** The stored lists of the accepts that a peer has missed. */
public enum ChangeListKind {
    /** Accepts of groups that the peer may read locally. It must process them before it gets a grant. */
    READER('c'),
    /** The other accepts. No lease depends on them, so the peer reads them at the pace of its catch-up. */
    BACKLOG('b');

    private final byte tag;

    ChangeListKind(char tag) {
        this.tag = (byte) tag;
    }

    byte getTag() {
        return tag;
    }
}

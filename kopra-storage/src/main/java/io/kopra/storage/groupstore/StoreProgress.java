package io.kopra.storage.groupstore;

/**
 * How far a store has followed the WAL.
 *
 * @param appliedSequence the last batch whose writes the store holds
 * @param redoSequence the first batch that recovery must replay
 */
public record StoreProgress(long appliedSequence, long redoSequence) {
    public static final StoreProgress EMPTY = new StoreProgress(0, 1);
}

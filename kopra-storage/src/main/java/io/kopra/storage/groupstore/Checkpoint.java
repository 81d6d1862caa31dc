package io.kopra.storage.groupstore;

/**
 * The state after some batch of the {@link IndexStore}.
 *
 * @param number counts from 0, which is the state at which the store was opened
 */
record Checkpoint(int number, IndexStore.View view) {}

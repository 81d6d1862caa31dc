package io.kopra.core.environment;

import io.kopra.core.proto.WalBatch;
import java.util.List;

/**
 * The durable work of one or more event loop iterations.
 *
 * @param sequence one more than that of the previous batch; the first is 1
 * @param records appended to the WAL, atomically
 * @param writes applied to the store atomically and in order, only after {@code records} are synced
 * @param redoSequence the first batch that recovery must replay once {@code writes} are durable in the store; at most
 *     {@code sequence + 1}, and never lower than in the previous batch
 */
public record StorageBatch(long sequence, WalBatch records, List<StoreWrite> writes, long redoSequence) {}

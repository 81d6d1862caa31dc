package io.kopra.core.environment;

import java.util.random.RandomGenerator;

/**
 * The resources of one node.
 *
 * @param random used on the event loop only
 * @param dataLossHandler called with the reason when the node finds that its disk has lost votes. The host must stop
 *     using the node, durably set its data aside, and start a new node on empty storage.
 */
public record Environment(
        Clock clock,
        RandomGenerator random,
        Storage storage,
        SyncWatermark syncWatermark,
        Network network,
        Workers workers,
        Admission admission,
        MemoryPool memory,
        DataLossHandler dataLossHandler) {
    /** Creates an environment with {@link Admission#IMMEDIATE}. */
    public Environment(
            Clock clock,
            RandomGenerator random,
            Storage storage,
            SyncWatermark syncWatermark,
            Network network,
            Workers workers,
            MemoryPool memory,
            DataLossHandler dataLossHandler) {
        this(clock, random, storage, syncWatermark, network, workers, Admission.IMMEDIATE, memory, dataLossHandler);
    }
}

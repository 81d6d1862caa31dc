package io.kopra.testkit.simulation.cluster;

import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.environment.SyncWatermark;

/** The parts of a machine that outlive its processes, and the controls by which faults degrade them. */
public final class Hardware {
    public final SimulatedClock clock;
    public final SimulatedDisk disk;
    public final SimulatedStore store;
    public SyncWatermark watermark = new HeapSyncWatermark();

    /** The durable label of the data, or 0. */
    public int clusterVersion;

    /** Stops the event loop. Clocks keep running. */
    public final Suspension pause = new Suspension();

    public final Suspension hungSync = new Suspension();
    public final Suspension hungWorkers = new Suspension();

    /** Holds back the store writes that follow a sync. */
    public final Suspension hungStore = new Suspension();

    /** While suspended, free space is below the reserve. */
    public final Suspension fullDisk = new Suspension();

    /** What the member reports to the controller. Storing rows changes neither. */
    public long storedBytes;

    public long freeBytes;

    /** The part of the reserve that missed puts may take. Storing them does not lower it. */
    public long spareBytes = Long.MAX_VALUE;

    /** Whether the processes that start from now on have an overdrawn memory pool, so that each account has only its reserve. */
    public boolean isMemoryExhausted;

    public final Slowdown slowSync = new Slowdown();
    public final Slowdown slowWorkers = new Slowdown();

    /** A saturated event loop, which delays or refuses forwarded calls and reports a lag of its live lanes. */
    public final Slowdown slowLoop = new Slowdown();

    Hardware(Scheduler scheduler, SeededRandom random, Runnable beforeDiskOperation) {
        clock = new SimulatedClock(scheduler);
        store = new SimulatedStore(random, beforeDiskOperation);
        disk = new SimulatedDisk(random, beforeDiskOperation);
    }

    /** Stops the event loop and the monotonic clocks, as a hypervisor can, until the returned action runs. */
    public Runnable pauseWithClocks() {
        Runnable resumeLoop = pause.addHold();
        Runnable resumeClock = clock.addRateFactor(0);
        return () -> {
            resumeClock.run();
            resumeLoop.run();
        };
    }
}

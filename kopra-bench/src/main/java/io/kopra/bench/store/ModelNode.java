package io.kopra.bench.store;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** The node of a {@link ScaleModel}, as a cluster of one site. One thread calls it. */
public interface ModelNode {
    String SITE_NAME = "a";

    /** The store settings of one start. */
    enum Mode {
        /** A memtable that is not scaled, so that the load takes few checkpoints. */
        LOADING,
        WITHOUT_ERASURE,
        WITH_ERASURE
    }

    /** {@code readMicros} is added to each read. A sync takes {@code syncMicros}, and does not reach the device. */
    record DiskDelay(int requestReadMicros, int checkpointReadMicros, int syncMicros) {
        public static final DiskDelay NONE = new DiskDelay(0, 0);

        public DiskDelay(int readMicros, int syncMicros) {
            this(readMicros, readMicros, syncMicros);
        }
    }

    String getAddress();

    /** Returns whether the node has ever been started in another mode than {@link Mode#LOADING}. */
    boolean isLoaded();

    /** Stops the node if it runs, and starts it with empty caches and counters. */
    void restartNode(Mode mode) throws IOException;

    Duration getErasurePeriod();

    /** Returns the time of the store's clock since the load. */
    Duration getAge();

    /** Advances the store's clock, and then waits while writes are stalled by a checkpoint. */
    void advanceClock(Duration modelTime) throws IOException;

    void setDiskDelay(DiskDelay delay) throws IOException;

    NodeSample readSample() throws IOException;

    /** Returns the size of each file that holds rows, by its name. */
    Map<String, Long> listFileSizes() throws IOException;
}

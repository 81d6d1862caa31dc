package io.kopra.core.environment;

/**
 * How far this node's WAL has been synced, kept outside its disk. The values outlive the process, but not the host's
 * boot, and no fault of the disk changes them. A disk that holds what they attest has lost no vote.
 */
public interface SyncWatermark {
    /** Called once, before any other method. All disks of one member on this host share its watermark. */
    void selectMember(String clusterId, int memberId, String address);

    /** Returns the id of the incarnation that last called {@link #recordSync}, or 0 if there is no watermark. */
    long getRunId();

    long getSyncedSequence();

    /** Called on the event loop after each sync, before anything that depends on that sync leaves the node. */
    void recordSync(long runId, long syncedSequence);

    default void eraseWatermark() {
        recordSync(0, 0);
    }
}

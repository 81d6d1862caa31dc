package io.kopra.core.environment;

/** A proof that lasts as long as this object. */
public final class HeapSyncWatermark implements SyncWatermark {
    private long runId;
    private long syncedSequence;

    @Override
    public void selectMember(String clusterId, int memberId, String address) {}

    @Override
    public long getRunId() {
        return runId;
    }

    @Override
    public long getSyncedSequence() {
        return syncedSequence;
    }

    @Override
    public void recordSync(long newRunId, long newSyncedSequence) {
        runId = newRunId;
        syncedSequence = newSyncedSequence;
    }
}

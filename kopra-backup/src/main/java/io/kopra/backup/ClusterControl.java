package io.kopra.backup;

import io.grpc.MethodDescriptor;
import io.kopra.api.KopraException;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LoadProceduresRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.RestoreLeases;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.client.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts and ends backups and restores in the shard map. Needs an admin certificate. Thread-safe. */
public final class ClusterControl {
    static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(4);

    private final AdminClient admin;
    private final Duration timeout;
    private volatile ShardMap shardMap;
    private int executorIndex;

    /** {@code timeout} applies to each request. {@code shardMap} may be outdated. */
    public ClusterControl(AdminClient admin, ShardMap shardMap, Duration timeout) {
        admin.requireCluster(shardMap.getClusterId());
        this.admin = admin;
        this.shardMap = shardMap;
        this.timeout = timeout;
    }

    AdminClient getAdmin() {
        return admin;
    }

    Duration getTimeout() {
        return timeout;
    }

    /** Returns the newest map that this instance has seen. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    /** Returns the latest committed map. */
    public ShardMap fetchCurrentMap() {
        return submitChange(BackupChange.Kind.READ, 0);
    }

    /** Runs {@code restore} under a lease. That has the current map's count of cancellations, so only a later one ends it. */
    public <T> T callWithRestoreLease(
            Repository repository,
            String backupId,
            List<String> scope,
            Consumer<String> progressPrinter,
            Supplier<T> restore) {
        return new RestoreLeases(repository)
                .callWithLease(backupId, fetchCurrentMap(), scope, progressPrinter, restore);
    }

    /** Returns the resulting map. A start throws if another command has already ended what it started. */
    public ShardMap submitChange(BackupChange.Kind kind, long runId) {
        ShardMap result = submitChange(MembershipChange.newBuilder()
                .setBackup(
                        BackupChange.newBuilder().setKind(kind).setRunId(runId).setObservedState(shardMap.getBackup()))
                .build());
        if ((kind == BackupChange.Kind.START_CUT && result.getBackup().getCutRunId() != runId)
                || (kind == BackupChange.Kind.START_RESTORE
                        && result.getBackup().getRestoreRunId() != runId)) {
            throw new BackupException("UNAVAILABLE", "Another command has cancelled or replaced this one");
        }
        return result;
    }

    /** Ends the cut of {@code runId}. {@code finishedBackupMillis} is the creation time of its backup, or 0 if that has failed. {@code repositoryHash} is 0 for a file. */
    void endCut(long runId, long finishedBackupMillis, long repositoryHash) {
        submitChange(MembershipChange.newBuilder()
                .setBackup(BackupChange.newBuilder()
                        .setKind(BackupChange.Kind.END_CUT)
                        .setRunId(runId)
                        .setFinishedBackupMillis(finishedBackupMillis)
                        .setRepositoryHash(repositoryHash))
                .build());
    }

    /** Deploys the stored jars of {@code version}, unless they are active. */
    void activateProcedures(ProcedureVersion version) {
        ShardMap current = fetchCurrentMap();
        ProcedureState next = version.getNumber() == 0
                ? ProcedureVersions.activateVersion(current.getProcedures(), 0)
                : ProcedureVersions.addVersion(current.getProcedures(), version);
        submitChange(MembershipChange.newBuilder()
                .setSetProcedures(ProcedureVersions.addResetToken(current, next))
                .build());
    }

    /** Throws {@link KopraException} with the cause unless a member loads the stored jars of {@code version}. */
    void checkProcedures(ProcedureVersion version) {
        var _ = callAnyMember(
                AdminGrpc.getLoadProceduresMethod(),
                LoadProceduresRequest.newBuilder()
                        .addAllJarHashes(version.getJarHashesList())
                        .build());
    }

    /** Commits the change through any member, and returns the resulting map. */
    synchronized ShardMap submitChange(MembershipChange change) {
        shardMap = callAnyMember(AdminGrpc.getChangeMembershipMethod(), change);
        return shardMap;
    }

    /** Tries every site before it times out. */
    private synchronized <Q, R> R callAnyMember(MethodDescriptor<Q, R> method, Q request) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        int siteCount = shardMap.getSitesCount();
        for (int attempt = 1; ; attempt++, executorIndex++) {
            int shard = ThreadLocalRandom.current().nextInt(shardMap.getShardsCount());
            String address =
                    findVoter(shardMap, shard, executorIndex % siteCount).getAddress();
            try {
                return ConcurrentTasks.callBlocking(admin.callMethod(address, method, request, NODE_TIMEOUT)::get);
            } catch (KopraException exception) {
                boolean hasTimedOut = attempt >= siteCount && System.nanoTime() - deadlineNanos > 0;
                if (exception.getCode() != ErrorCode.UNAVAILABLE || hasTimedOut) {
                    throw exception;
                }
            }
            ConcurrentTasks.sleepFor(RETRY_DELAY);
        }
    }

    static Member findVoter(ShardMap shardMap, int shard, int site) {
        int memberId = shardMap.getShards(shard).getMemberIds(site);
        return shardMap.getMembersList().stream()
                .filter(member -> member.getMemberId() == memberId)
                .findAny()
                .orElseThrow();
    }
}

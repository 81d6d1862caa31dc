package io.kopra.server.procedure;

import com.google.common.base.Throwables;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.logging.Logger;

/**
 * The latest {@link ProcedureState} that this node has seen. It is in its own file, which stays when the node's data is set aside.
 * If the cluster goes on from a map with an earlier state, the node commits the lost one again.
 */
public final class LastDeployment {
    private static final String FILE_NAME = "last-deployment";
    private static final Logger LOGGER = Logger.getLogger(LastDeployment.class.getName());

    /** A failed attempt may have uploaded the jars and started a child process. */
    private static final int STEPS_PER_RETRY = 10;

    private final Path directory;
    private final Supplier<ShardMap> shardMapReader;

    /** Has only {@code cluster_id} and {@code procedures}. */
    private volatile ShardMap recorded;

    private volatile boolean isLost;
    private volatile String failure = "";
    private boolean isSaved = true;
    private int skippedStepCount;

    public LastDeployment(Path directory, Supplier<ShardMap> shardMapReader) {
        this.directory = directory;
        this.shardMapReader = shardMapReader;
        recorded = readRecord(directory.resolve(FILE_NAME));
        // The node may replace its stored map as soon as it runs.
        applyShardMap(shardMapReader.get());
    }

    private static ShardMap readRecord(Path file) {
        try {
            return ShardMap.parseFrom(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return ShardMap.getDefaultInstance();
        } catch (IOException e) {
            LOGGER.severe("Cannot read %s, so this node repeats no lost deployment: %s".formatted(FILE_NAME, e));
            return ShardMap.getDefaultInstance();
        }
    }

    /** Returns the jars that must stay on this node's disk. Any thread may call this. */
    List<String> getJarHashes() {
        return ProcedureVersions.getActiveVersion(recorded.getProcedures()).getJarHashesList();
    }

    /**
     * Records the present state, or takes one step towards the lost one. One thread calls this every second.
     *
     * @param jarRestorer stores those jars in the cluster again, and fails unless they load
     * @param stateSubmitter tries once to commit a state
     */
    void runStep(Function<List<String>, CompletableFuture<?>> jarRestorer, Consumer<ProcedureState> stateSubmitter) {
        ShardMap shardMap = shardMapReader.get();
        applyShardMap(shardMap);
        skippedStepCount = Math.max(0, skippedStepCount - 1);
        if (!isLost || shardMap.getVersion() == 0 || skippedStepCount > 0) {
            return;
        }
        ProcedureState lost = recorded.getProcedures();
        try {
            if (shardMap.getProcedures().getActiveNumber() != lost.getActiveNumber()) {
                jarRestorer.apply(getJarHashes()).get();
            }
            // The steps end at the lost revision, so that a node that returns later undoes no later command.
            stateSubmitter.accept(lost.toBuilder()
                    .setRevision(shardMap.getProcedures().getRevision() + 1)
                    .build());
            failure = "";
        } catch (ExecutionException | CancellationException e) {
            failure = ": " + Throwables.getRootCause(e).getMessage();
            skippedStepCount = STEPS_PER_RETRY;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void applyShardMap(ShardMap shardMap) {
        if (shardMap.getVersion() == 0) {
            return;
        }
        boolean wasLost = isLost;
        isLost = shardMap.getClusterId().equals(recorded.getClusterId())
                && precedesState(shardMap.getProcedures(), recorded.getProcedures())
                && !hasCommandAfterLoss(shardMap);
        if (isLost && !wasLost) {
            LOGGER.warning("The shard map lacks a deployment, which this node repeats: version=%d, lostVersion=%d"
                    .formatted(
                            shardMap.getProcedures().getActiveNumber(),
                            recorded.getProcedures().getActiveNumber()));
        }
        ShardMap seen = ShardMap.newBuilder()
                .setClusterId(shardMap.getClusterId())
                .setProcedures(shardMap.getProcedures())
                .build();
        if (!isLost && !seen.equals(recorded)) {
            isSaved &= seen.getProcedures().getRevision() == 0
                    && recorded.getProcedures().getRevision() == 0;
            recorded = seen;
        }
        saveIfChanged();
    }

    private boolean hasCommandAfterLoss(ShardMap shardMap) {
        long resetToken = shardMap.getProcedures().getResetToken();
        return resetToken != 0
                && resetToken != recorded.getProcedures().getResetToken()
                && resetToken == ShardRecords.getSystemShard(shardMap).getResetToken();
    }

    /** Returns whether commands can have led from {@code state} to {@code later}. Each deployment takes one revision. */
    private static boolean precedesState(ProcedureState state, ProcedureState later) {
        int lastNumber = state.getVersionsCount() == 0
                ? 0
                : state.getVersionsList().getLast().getNumber();
        List<ProcedureVersion> laterVersions = later.getVersionsList();
        long addedCount = laterVersions.stream()
                .filter(version -> version.getNumber() > lastNumber)
                .count();
        return later.getRevision() - state.getRevision() >= Math.max(1, addedCount)
                && (lastNumber == 0
                        || laterVersions.contains(state.getVersionsList().getLast()));
    }

    private void saveIfChanged() {
        if (!isSaved) {
            try {
                DurableFiles.replaceFile(directory, FILE_NAME, recorded.toByteArray());
                isSaved = true;
            } catch (IOException e) {
                LOGGER.fine("Cannot write %s: %s".formatted(FILE_NAME, e));
            }
        }
    }

    /** Any thread may call this. */
    public Optional<String> findProblem() {
        return isLost
                ? Optional.of(
                        "has seen version %d of the procedures, which the shard map lacks, and has not yet activated it again%s"
                                .formatted(recorded.getProcedures().getActiveNumber(), failure))
                : Optional.empty();
    }
}

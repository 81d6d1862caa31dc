package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StorageBatch;
import io.kopra.storage.wal.WalSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Kills the engine or cuts its power at random file operations, also during first start, rotation and recovery. */
class StorageEngineCrashTest {
    private static final WalSettings SETTINGS = new WalSettings(8 << 10, 32 << 10, 128 << 10);
    private static final int SEED_COUNT = Integer.getInteger("kopra.storage.seedCount", 100);
    private static final int CRASHES_PER_SEED = 25;

    @Test
    void keepsEverySyncedBatchAndReportsNoDamage() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                new CrashRun(seed, new FaultyDirectory()).runCrashes();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
    }

    @Test
    void failsOnDiskThatIgnoresSyncs() {
        FaultyDirectory directory = new FaultyDirectory();
        directory.ignoreSyncs();
        assertThatThrownBy(new CrashRun(1, directory)::runCrashes)
                .isInstanceOfAny(AssertionError.class, DataDamageException.class);
    }

    private static final class CrashRun {
        private final SplittableRandom random;
        private final FaultyDirectory directory;
        private final RecordingStore store = new RecordingStore();
        private final List<ByteString> submittedValues = new ArrayList<>();
        private long syncedSequence;

        CrashRun(long seed, FaultyDirectory directory) {
            this.random = new SplittableRandom(seed);
            this.directory = directory;
        }

        void runCrashes() {
            for (int crash = 0; crash < CRASHES_PER_SEED; crash++) {
                directory.scheduleFailure(random.nextInt(random.nextBoolean() ? 16 : 80));
                try {
                    runUntilFailure();
                } catch (IOException e) {
                    assertThat(e).hasMessage("Injected failure");
                }
                store.loseUnflushedWrites();
                if (random.nextInt(3) > 0) {
                    directory.losePower(random);
                }
            }
        }

        private void runUntilFailure() throws IOException {
            StorageEngine engine = StorageEngine.open(directory, store, SETTINGS, random.nextLong());
            checkRecovery(engine.replayWal(TestBatches::replayBatch, Runnable::run));
            long redoSequence = store.readFlushedProgress().redoSequence();
            List<StorageBatch> unappliedBatches = new ArrayList<>();
            while (true) {
                List<StorageBatch> run = new ArrayList<>();
                for (int count = random.nextInt(1, 4); count > 0; count--) {
                    long sequence = submittedValues.size() + 1L;
                    redoSequence = Math.max(redoSequence, sequence + 1 - random.nextInt(8));
                    int valueBytes = random.nextInt(1, random.nextInt(20) == 0 ? 50_000 : 5_000);
                    run.add(TestBatches.createBatch(sequence, valueBytes, redoSequence));
                    submittedValues.add(TestBatches.createValue(sequence, valueBytes));
                }
                engine.appendBatches(run);
                runBackgroundSteps(engine, unappliedBatches);
                engine.syncWal();
                syncedSequence = submittedValues.size();
                unappliedBatches.addAll(run);
                runBackgroundSteps(engine, unappliedBatches);
            }
        }

        private void runBackgroundSteps(StorageEngine engine, List<StorageBatch> unappliedBatches) throws IOException {
            if (random.nextBoolean()) {
                engine.applyBatches(unappliedBatches);
                unappliedBatches.clear();
            }
            if (random.nextInt(20) == 0) {
                store.requestFlush();
            }
            if (random.nextBoolean()) {
                store.completeRequestedFlush();
            }
            if (random.nextBoolean()) {
                engine.runMaintenance();
            }
        }

        private void checkRecovery(long lastSequence) {
            assertThat(lastSequence).isBetween(syncedSequence, (long) submittedValues.size());
            // What a recovery has kept is durable, and what it has dropped must never return.
            syncedSequence = lastSequence;
            submittedValues.subList((int) lastSequence, submittedValues.size()).clear();
            Map<ByteString, ByteString> expectedRows = new HashMap<>();
            submittedValues.forEach(value -> expectedRows.put(TestBatches.createKey(expectedRows.size() + 1L), value));
            assertThat(store.getRows().equals(expectedRows))
                    .as("rows through batch %d", lastSequence)
                    .isTrue();
        }
    }
}

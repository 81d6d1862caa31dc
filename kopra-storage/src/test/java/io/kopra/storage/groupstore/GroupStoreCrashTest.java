package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the store with sorted maps, while any disk operation may fail, the disk may fill, and power may be lost. */
class GroupStoreCrashTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 12);

    @Test
    void matchesModelAndRecoversAnExactPrefix() {
        int replayCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                Trial trial = new Trial(seed);
                trial.runTrial();
                replayCount += trial.replayCount;
            } catch (IOException | RuntimeException | Error e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
        assertThat(replayCount).as("crashes between slices").isPositive();
    }

    @Test
    void failsOnDiskThatIgnoresSyncs() throws IOException {
        Trial trial = new Trial(1);
        trial.fixture.directory.ignoreSyncs();
        assertThatThrownBy(trial::runTrial).isInstanceOf(DataDamageException.class);
    }

    @Test
    void survivesPowerLossAtEveryDiskOperation() throws IOException {
        int operationCount = 0;
        for (boolean hasCrashed = true; hasCrashed; operationCount++) {
            Trial trial = new Trial(0);
            trial.fixture.directory.scheduleFailure(operationCount);
            try {
                for (int step = 0; step < 20; step++) {
                    trial.applyWrites();
                    trial.fixture.runMaintenanceAfter(Duration.ofDays(1), false);
                }
                hasCrashed = false;
            } catch (IOException e) {
                trial.restartAfterCrash(true);
                assertThat(trial.replayCount).isZero();
            }
        }
        assertThat(operationCount).isGreaterThan(80);
    }

    private static final class Trial {
        private record OpenSnapshot(StoreSnapshot snapshot, StoreModel model) {}

        final StoreFixture fixture;
        int replayCount;
        private final SplittableRandom random;
        private final NavigableMap<Long, StoreModel> modelsBySequence = new TreeMap<>(Map.of(0L, new StoreModel()));
        private final NavigableMap<Long, List<StoreWrite>> writesBySequence = new TreeMap<>();
        private final List<OpenSnapshot> snapshots = new ArrayList<>();

        Trial(long seed) throws IOException {
            random = new SplittableRandom(seed);
            fixture = new StoreFixture(new GroupStoreSettings(
                    1 << random.nextInt(10, 16),
                    1 << random.nextInt(13, 19),
                    64 << random.nextInt(4),
                    512 << random.nextInt(4),
                    4 << random.nextInt(10, 15)));
        }

        void runTrial() throws IOException {
            for (int step = 0; step < 600; step++) {
                try {
                    runStep();
                } catch (DiskFullException e) {
                    // The writes had no effect.
                } catch (IOException e) {
                    restartAfterCrash(random.nextBoolean());
                }
            }
            restartAfterCrash(true);
            checkNoPageLeaked();
        }

        void applyWrites() throws IOException {
            StoreModel model = getModel().copyModel();
            List<StoreWrite> writes = model.createWrites(random);
            fixture.applyWrites(writes);
            writesBySequence.put(fixture.sequence, writes);
            modelsBySequence.put(fixture.sequence, model);
        }

        void restartAfterCrash(boolean losesPower) throws IOException {
            long flushedSequence = fixture.store.readFlushedProgress().appliedSequence();
            setFault(-1);
            fixture.directory.scheduleFailure(-1);
            if (losesPower) {
                fixture.directory.losePower(random);
            }
            fixture.index.discardUnflushedBatches(random);
            snapshots.clear();
            fixture.openStore();
            assertThat(fixture.sequence).isGreaterThanOrEqualTo(flushedSequence);
            long prefixSequence = fixture.store.readFlushedProgress().redoSequence() - 1;
            modelsBySequence.keySet().retainAll(Set.copyOf(List.of(prefixSequence, fixture.sequence)));
            replaySlicedWrites();
            try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
                getModel().compareAllRows(snapshot);
            }
        }

        /** Only a crash between two slices leaves the redo sequence at or below the applied one. */
        private void replaySlicedWrites() throws IOException {
            long redoSequence = fixture.store.readFlushedProgress().redoSequence();
            if (redoSequence <= fixture.sequence) {
                try (StoreSnapshot snapshot = fixture.store.acquireSnapshot()) {
                    modelsBySequence.get(redoSequence - 1).compareIndexTables(snapshot);
                }
                fixture.store.applyWrites(
                        writesBySequence.subMap(redoSequence, true, fixture.sequence, true).values().stream()
                                .flatMap(List::stream)
                                .toList(),
                        new StoreProgress(fixture.sequence, fixture.sequence + 1));
                replayCount++;
            }
        }

        private void runStep() throws IOException {
            int choice = random.nextInt(200);
            if (choice < 2) {
                fixture.directory.scheduleFailure(random.nextInt(20));
            } else if (choice < 14) {
                setFault(random.nextInt(12));
            } else if (choice < 15) {
                fixture.store.startErasure();
            } else if (choice < 30) {
                fixture.store.requestFlush();
            } else if (choice < 80) {
                fixture.runMaintenanceAfter(
                        Duration.ofSeconds(1L << random.nextInt(random.nextInt(1, 20))), choice < 33);
            }
            snapshots.add(new OpenSnapshot(fixture.store.acquireSnapshot(), getModel()));
            snapshots.forEach(open -> open.model.compareRandomReads(random, open.snapshot));
            if (snapshots.size() > 3) {
                snapshots
                        .remove(random.nextInt(15) == 0 ? random.nextInt(3) : 3)
                        .snapshot
                        .close();
            }
            applyWrites();
        }

        private void setFault(int faultIndex) {
            fixture.directory.setFull(faultIndex == 0);
            fixture.directory.setCapacityBytes(
                    faultIndex == 2 || faultIndex == 3
                            ? fixture.measureFileBytes() + fixture.settings.segmentBytes() * (faultIndex - 1L)
                            : Long.MAX_VALUE);
            fixture.index.refusesCommits = faultIndex == 1;
            fixture.index.refusesFlushes = faultIndex >= 8;
        }

        private void checkNoPageLeaked() throws IOException {
            fixture.store.writeCheckpoint(); // A replay may have filled the memtable.
            fixture.applyWrites(IntStream.range(0, StoreModel.SHARD_COUNT)
                    .mapToObj(getModel()::deleteShard)
                    .toList());
            fixture.runMaintenanceAfter(GroupStore.MAX_CHECKPOINT_INTERVAL, false);
            assertThat(fixture.directory.listFiles()).isEmpty();
        }

        private StoreModel getModel() {
            return modelsBySequence.get(fixture.sequence);
        }
    }
}

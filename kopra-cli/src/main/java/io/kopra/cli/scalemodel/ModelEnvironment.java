package io.kopra.cli.scalemodel;

import io.kopra.bench.store.ModelNode.DiskDelay;
import io.kopra.bench.store.ModelNode.Mode;
import io.kopra.bench.store.NodeSample.PageIo;
import io.kopra.bench.store.ScaleModel;
import io.kopra.storage.PageDirectory;
import io.kopra.storage.StorageEnvironment;
import io.kopra.storage.groupstore.GroupStoreSettings;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** Gives a store the sizes of a scale model, metered direct I/O, and a clock that only the benchmark advances. */
final class ModelEnvironment implements StorageEnvironment {
    private static final Instant LOAD_TIME = Instant.parse("2020-01-01T00:00:00Z");
    private static final int LOADING_MEMTABLE_BYTES = 32 << 20;

    /** What the benchmark changes while the node runs. */
    record Conditions(long ageMillis, DiskDelay delay) {}

    private final ScaleModel model;
    private final Mode mode;
    private final IoMeter pageMeter = new IoMeter(this::getDelay);
    private volatile Conditions conditions;

    ModelEnvironment(ScaleModel model, Mode mode, Conditions conditions) {
        this.model = model;
        this.mode = mode;
        this.conditions = conditions;
    }

    void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    PageIo readPageIo() {
        return pageMeter.readTotals();
    }

    @Override
    public WalDirectory openPageDirectory(Path path) {
        return new MeteredDirectory(new PageDirectory(path, true), pageMeter);
    }

    @Override
    public WalDirectory openWalDirectory(Path path, boolean usesDirectIo) {
        return new MeteredDirectory(new LocalWalDirectory(path, usesDirectIo), new IoMeter(this::getDelay));
    }

    @Override
    public InstantSource getClock() {
        return () -> LOAD_TIME.plusMillis(conditions.ageMillis());
    }

    @Override
    public GroupStoreSettings createStoreSettings(long memoryBytes) {
        GroupStoreSettings realSettings = GroupStoreSettings.fromMemory(ScaleModel.REAL_STORE_MEMORY_BYTES);
        GroupStoreSettings settings = realSettings
                .divideSizes(model.checkpointScaleFactor())
                .withCacheBytes(realSettings.cacheBytes() / model.scaleFactor());
        return switch (mode) {
            case LOADING -> settings.withMemtableBytes(LOADING_MEMTABLE_BYTES);
            case WITHOUT_ERASURE -> settings.withErasurePeriod(Duration.ofMillis(Long.MAX_VALUE));
            case WITH_ERASURE -> settings;
        };
    }

    private DiskDelay getDelay() {
        return conditions.delay();
    }
}

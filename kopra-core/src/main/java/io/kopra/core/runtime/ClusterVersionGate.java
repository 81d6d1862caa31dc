package io.kopra.core.runtime;

import io.kopra.core.environment.Storage;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.model.UnsupportedVersionException;

/**
 * The highest cluster version that this member has seen in a shard map or a frame (journal/rolling-upgrade.md). It is durable before
 * the member handles or writes anything of that version, and every frame carries it. It never falls, although the version in the
 * map can after a loss of maps. Any thread may read it.
 */
public final class ClusterVersionGate {
    private final SupportedVersions supported;
    private final Storage storage;

    /** 0 on an empty node. */
    private volatile int version;

    ClusterVersionGate(SupportedVersions supported, Storage storage) {
        this.supported = supported;
        this.storage = storage;
    }

    public int getVersion() {
        return version;
    }

    /** Returns whether the formats of {@code requiredVersion}, one of the {@link ClusterVersions}, may be written. */
    public boolean isAtLeast(int requiredVersion) {
        return version >= requiredVersion;
    }

    /** Returns the reason to refuse {@code feature}, such as "A timer", while {@link #isAtLeast} is false. */
    public static String describeRequirement(int requiredVersion, String feature) {
        return "%s needs cluster version %d. Upgrade all nodes, and run `kopra upgrade finalize`"
                .formatted(feature, requiredVersion);
    }

    /**
     * Blocks until a version of at least {@code newVersion} is durable.
     *
     * @param subject what has {@code newVersion}, as the start of a sentence
     * @throws UnsupportedVersionException without any change, if this build does not support the higher version
     */
    public void raiseVersion(int newVersion, String subject) {
        if (newVersion > version) {
            supported.requireVersion(newVersion, subject);
            if (storage.getClusterVersion() != newVersion) {
                storage.saveClusterVersion(newVersion);
            }
            version = newVersion;
        }
    }
}

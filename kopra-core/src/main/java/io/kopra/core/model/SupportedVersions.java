package io.kopra.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The {@link ClusterVersions} that a build reads and writes: those from {@link #getLowest} to {@code highest}. */
public record SupportedVersions(int highest) {
    /** A resource holds the number, so that a test can derive a second build from this one. */
    public static final String RESOURCE_NAME = "io/kopra/core/model/highest-cluster-version";

    public static final SupportedVersions BUILD = readResource();

    private static SupportedVersions readResource() {
        try {
            return new SupportedVersions(Integer.parseInt(
                    Resources.toString(Resources.getResource(SupportedVersions.class, "/" + RESOURCE_NAME), UTF_8)
                            .strip()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Release 0.7.0 supports three versions, because it upgrades the data of 0.5.0 directly. Other builds support two. */
    public int getLowest() {
        return highest <= ClusterVersions.RELEASE_0_7 ? ClusterVersions.FIRST : highest - 1;
    }

    /**
     * Throws {@link UnsupportedVersionException} with the operator's next step, unless this build supports {@code version}.
     *
     * @param subject what has {@code version}, as the start of a sentence
     */
    public void requireVersion(int version, String subject) {
        if (version > highest) {
            throw new UnsupportedVersionException(
                    ("%s has cluster version %d, but this build supports at most version %d."
                                    + " Install the newer release; a finalized upgrade cannot be rolled back")
                            .formatted(subject, version, highest));
        }
        if (version < getLowest()) {
            throw new UnsupportedVersionException(
                    ("%s has cluster version %d, but this build needs at least version %d."
                                    + " First install a release that supports versions %d and %d, and run `kopra upgrade finalize`")
                            .formatted(subject, version, getLowest(), version, version + 1));
        }
    }
}

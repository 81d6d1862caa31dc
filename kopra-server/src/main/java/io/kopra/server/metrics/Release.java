package io.kopra.server.metrics;

import java.util.Objects;

/** The release of this build. */
public final class Release {
    /** Classes that run from no jar have no manifest. */
    public static final String NAME =
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged");

    private Release() {}
}

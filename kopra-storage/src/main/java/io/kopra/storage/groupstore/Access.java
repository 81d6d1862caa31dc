package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.ReadMode;

/** How a read uses the cache. */
enum Access {
    /** A miss throws {@link CacheMissException}. */
    CACHE_ONLY,
    /** A miss reads the disk, and fills the cache. */
    BLOCKING,
    /** A miss reads the disk. For checkpoints and background scans, which must not evict what requests use. */
    UNCACHED;

    static Access fromMode(ReadMode mode) {
        return switch (mode) {
            case CACHE_ONLY -> CACHE_ONLY;
            case BLOCKING -> BLOCKING;
            case UNCACHED -> UNCACHED;
        };
    }
}

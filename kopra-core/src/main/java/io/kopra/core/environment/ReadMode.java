package io.kopra.core.environment;

/** Whether a read of rows may wait for the disk. */
public enum ReadMode {
    /** For workers. */
    BLOCKING,
    /** For workers that read much data once: what comes from the disk is not cached. */
    UNCACHED,
    /** For the event loop: a read that memory cannot answer throws {@link CacheMissException}. */
    CACHE_ONLY
}

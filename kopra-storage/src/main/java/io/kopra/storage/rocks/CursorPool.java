package io.kopra.storage.rocks;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Idle cursors of one kind. It holds no more than the highest number of concurrent scans. */
final class CursorPool implements AutoCloseable {
    private final Supplier<Cursor> cursorFactory;
    private final ArrayDeque<Cursor> idleCursors = new ArrayDeque<>();

    CursorPool(Supplier<Cursor> cursorFactory) {
        this.cursorFactory = cursorFactory;
    }

    synchronized Cursor acquireCursor() {
        return idleCursors.isEmpty() ? cursorFactory.get() : idleCursors.pop();
    }

    synchronized void releaseCursor(Cursor cursor) {
        idleCursors.push(cursor);
    }

    /** Keeps idle cursors from pinning obsolete memtables and files. */
    synchronized void closeIdleIterators() {
        idleCursors.forEach(Cursor::closeIterator);
    }

    @Override
    public synchronized void close() {
        idleCursors.forEach(Cursor::close);
        idleCursors.clear();
    }
}

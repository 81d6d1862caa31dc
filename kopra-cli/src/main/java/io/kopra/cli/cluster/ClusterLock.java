package io.kopra.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Excludes other threads and processes from changing a local cluster. Not reentrant. */
final class ClusterLock implements AutoCloseable {
    /** A file lock belongs to the whole process, so its threads take turns first. */
    private static final Map<Path, Lock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private final Lock threadLock;
    private final FileChannel channel;

    private ClusterLock(Lock threadLock, FileChannel channel) {
        this.threadLock = threadLock;
        this.channel = channel;
    }

    static ClusterLock acquireLock(ClusterDirectory directory) throws IOException, InterruptedException {
        Path file = directory.getRunFile("lock");
        Lock threadLock = THREAD_LOCKS.computeIfAbsent(file, _ -> new ReentrantLock());
        threadLock.lockInterruptibly();
        try {
            FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            channel.lock();
            return new ClusterLock(threadLock, channel);
        } catch (IOException e) {
            threadLock.unlock();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            channel.close();
        } finally {
            threadLock.unlock();
        }
    }
}

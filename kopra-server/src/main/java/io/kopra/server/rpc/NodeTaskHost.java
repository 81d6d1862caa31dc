package io.kopra.server.rpc;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.GroupChunk;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.TaskHost;
import io.kopra.core.node.Node;
import io.kopra.core.node.ReplicaExport;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Gives the threads of backup tasks this node's rows and its bulk bandwidth, both of which the event loop owns. */
public final class NodeTaskHost implements TaskHost {
    /** Smaller amounts are collected, so that a group of a few rows costs no further event. */
    private static final int MIN_ACQUIRED_BYTES = 128 << 10;

    /** The requests for a group of a few rows take as much CPU time as copying this many bytes. */
    private static final int MIN_CHARGED_BYTES = 32 << 10;

    private final Reactor reactor;
    private final Node node;
    private final AtomicLong unacquiredBytes = new AtomicLong();

    /** Page addresses identify rows only in one store and until it is closed, so each instance has its own key. */
    private final HashFunction fingerprintFunction;

    public NodeTaskHost(Reactor reactor, Node node) {
        this.reactor = reactor;
        this.node = node;
        SecureRandom random = new SecureRandom();
        fingerprintFunction = Hashing.sipHash24(random.nextLong(), random.nextLong());
    }

    @Override
    public @Nullable GroupView openGroup(String groupId, long cutEpoch, long minClientPosition) {
        CompletableFuture<Optional<ReplicaExport>> result = new CompletableFuture<>();
        reactor.submitEvent(
                Priority.BULK, () -> node.openExport(groupId, cutEpoch, minClientPosition, result::complete));
        try {
            return ConcurrentTasks.callBlocking(result::get)
                    .map(export -> new ReplicaView(export, fingerprintFunction))
                    .orElse(null);
        } catch (BackupException interruption) {
            var _ = result.thenAccept(
                    export -> export.ifPresent(opened -> opened.rows().close()));
            throw interruption;
        }
    }

    @Override
    public void awaitBandwidth(int byteCount) {
        if (unacquiredBytes.addAndGet(Math.max(byteCount, MIN_CHARGED_BYTES)) >= MIN_ACQUIRED_BYTES) {
            long acquiredBytes = unacquiredBytes.getAndSet(0);
            CompletableFuture<Boolean> granted = new CompletableFuture<>();
            reactor.submitEvent(
                    Priority.BULK, () -> node.acquireBulkBytes(acquiredBytes, () -> granted.complete(true)));
            ConcurrentTasks.callBlocking(granted::get);
        }
    }

    private record ReplicaView(ReplicaExport replica, HashFunction fingerprintFunction) implements GroupView {
        @Override
        public GroupChunk getHead() {
            return replica.export().getHead();
        }

        @Override
        public long getClientPosition() {
            return replica.clientPosition();
        }

        @Override
        public GroupChunk readChunk(ByteString pageToken, LongConsumer requireBytes) {
            return replica.export().readSmallChunk(pageToken, requireBytes);
        }

        @Override
        public OptionalLong computeFingerprint(ByteString pageToken, ByteString nextPageToken) {
            Hasher hasher = fingerprintFunction.newHasher();
            return replica.export()
                            .testSourceRanges(
                                    pageToken,
                                    nextPageToken,
                                    range -> replica.rows().tryDescribeVersion(range, hasher))
                    ? OptionalLong.of(hasher.hash().asLong())
                    : OptionalLong.empty();
        }

        @Override
        public void close() {
            replica.rows().close();
        }
    }
}

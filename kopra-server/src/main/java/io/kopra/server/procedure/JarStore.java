package io.kopra.server.procedure;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.Shards;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;

/** The deployed jars in the cluster. Each has its own group, whose rows are its chunks by index. One more group lists their hashes. */
public record JarStore(KopraClient client, Duration requestTimeout) {
    /** For all jars of one version. */
    public static final int MAX_VERSION_BYTES = 64 << 20;

    private static final String INDEX_GROUP_ID = Shards.JAR_INDEX_GROUP_ID;
    private static final int MAX_DELETED_JARS = 100;
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_IN_FLIGHT_CHUNKS = 8;

    public static String getGroupId(String jarHash) {
        return Shards.JAR_GROUP_PREFIX + jarHash;
    }

    /** Stores {@code jar}, and returns its hash. It writes every chunk again if the jar is already stored. */
    public String uploadJar(byte[] jar) {
        String jarHash = Hashing.sha256().hashBytes(jar).toString();
        client.commitWrites(
                        INDEX_GROUP_ID,
                        Writes.newBuilder()
                                .addMutations(Mutations.createPut(ByteString.copyFromUtf8(jarHash), ByteString.EMPTY))
                                .build(),
                        requestTimeout)
                .requireCommitted();
        Deque<CompletableFuture<CommitOutcome>> commits = new ArrayDeque<>();
        for (int offset = 0; offset < jar.length; offset += CHUNK_BYTES) {
            if (commits.size() == MAX_IN_FLIGHT_CHUNKS) {
                commits.remove().join().requireCommitted();
            }
            Writes writes = Writes.newBuilder()
                    .addMutations(Mutations.createPut(
                            createChunkKey(offset / CHUNK_BYTES).bytes(),
                            ByteString.copyFrom(jar, offset, Math.min(CHUNK_BYTES, jar.length - offset))))
                    .build();
            commits.add(client.getAsyncClient().commitWrites(getGroupId(jarHash), writes, requestTimeout));
        }
        commits.forEach(commit -> commit.join().requireCommitted());
        return jarHash;
    }

    /**
     * Returns an action that deletes the stored jars other than {@code keptHashes}. Each deletion is based on its group's present
     * position, so it has no effect if a command uploads that jar meanwhile. A failed one is left to the next call.
     */
    public Runnable prepareDeletion(Set<String> keptHashes) {
        Scan scan =
                Scan.newBuilder().setLimit(keptHashes.size() + MAX_DELETED_JARS).build();
        Response index = client.scanPage(INDEX_GROUP_ID, scan, ReadMode.CURRENT, requestTimeout);
        Map<String, ValueResult> readsByHash = Maps.toMap(
                index.getResults(0).getRowsList().stream()
                        .map(row -> row.getKey().toStringUtf8())
                        .filter(jarHash -> !keptHashes.contains(jarHash))
                        .toList(),
                jarHash -> client.getValue(getGroupId(jarHash), createChunkKey(-1), ReadMode.CURRENT, requestTimeout));
        Writes deletion = Writes.newBuilder()
                .addMutations(Mutations.createDeleteRange(KeyRanges.ALL_KEYS))
                .build();
        return () -> {
            Writes.Builder indexWrites = Writes.newBuilder();
            readsByHash.forEach((jarHash, read) -> {
                if (client.commitWrites(
                                getGroupId(jarHash), read.position(), read.historyId(), deletion, requestTimeout)
                        instanceof CommitOutcome.Committed) {
                    indexWrites.addMutations(Mutations.createDelete(ByteString.copyFromUtf8(jarHash)));
                }
            });
            if (indexWrites.getMutationsCount() > 0) {
                var _ = client.commitWrites(
                        INDEX_GROUP_ID, index.getPosition(), index.getHistoryId(), indexWrites.build(), requestTimeout);
            }
        };
    }

    /** Writes the jar to {@code file}, and verifies its hash. */
    void downloadJar(String jarHash, Path file) throws IOException, InterruptedException {
        Deque<CompletableFuture<ValueResult>> reads = new ArrayDeque<>();
        try (OutputStream output = Files.newOutputStream(file)) {
            for (long index = 0; ; index++) {
                reads.add(client.getAsyncClient()
                        .getValue(getGroupId(jarHash), createChunkKey(index), ReadMode.CURRENT, requestTimeout));
                if (reads.size() == MAX_IN_FLIGHT_CHUNKS) {
                    ByteString chunk = reads.remove().get().value();
                    if (chunk == null) {
                        break;
                    }
                    chunk.writeTo(output);
                }
            }
        } catch (ExecutionException e) {
            throw new IOException("Cannot read group %s: %s".formatted(getGroupId(jarHash), e.getMessage()), e);
        }
        if (!hasHash(file, jarHash)) {
            throw new IOException(
                    "Group %s does not hold its jar; deploy that jar again".formatted(getGroupId(jarHash)));
        }
    }

    boolean hasAllChunks(String jarHash, long jarBytes) {
        return LongStream.range(0, Math.ceilDiv(jarBytes, CHUNK_BYTES))
                .allMatch(index ->
                        client.getValue(getGroupId(jarHash), createChunkKey(index), ReadMode.CURRENT, requestTimeout)
                                        .value()
                                != null);
    }

    static boolean hasHash(Path file, String jarHash) throws IOException {
        return Files.exists(file)
                && MoreFiles.asByteSource(file)
                        .hash(Hashing.sha256())
                        .toString()
                        .equals(jarHash);
    }

    private static Key createChunkKey(long index) {
        return Key.fromElements(index);
    }
}

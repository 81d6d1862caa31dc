package io.kopra.server.procedure;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.Shards;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** The deployed jars in the cluster. Each has its own group, whose rows are its chunks by index. */
public record JarStore(KopraClient client, Duration requestTimeout) {
    /** For all jars of one version. */
    public static final int MAX_VERSION_BYTES = 64 << 20;

    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_IN_FLIGHT_CHUNKS = 8;

    public static String getGroupId(String jarHash) {
        return Shards.JAR_GROUP_PREFIX + jarHash;
    }

    /** Stores {@code jar}, and returns its hash. It writes every chunk again if the jar is already stored. */
    public String uploadJar(byte[] jar) {
        String jarHash = Hashing.sha256().hashBytes(jar).toString();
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

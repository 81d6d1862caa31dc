package io.kopra.server.security;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import io.kopra.core.proto.SavedRevocations;
import io.kopra.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys that a node refuses: those of its shard map, and those that were lost with another branch of the map. Only a map that
 * descends from one with a key unrevokes it. The list has its own file, which stays when the node's data is set aside.
 */
public final class RevocationList {
    private static final String FILE_NAME = "revoked-keys";
    private static final Logger LOGGER = Logger.getLogger(RevocationList.class.getName());

    private final Path directory;
    private final Supplier<ShardMap> shardMapReader;
    private final Consumer<RevokedKey> revoker;
    private final RateLimiter retryRate = RateLimiter.create(2);
    private volatile SavedRevocations state;
    private boolean isSaved = true;
    private Set<String> keyHashes;

    /** {@code revoker} tries once to add a key to the shard map, and must not block. */
    public RevocationList(Path directory, Supplier<ShardMap> shardMapReader, Consumer<RevokedKey> revoker) {
        this.directory = directory;
        this.shardMapReader = shardMapReader;
        this.revoker = revoker;
        state = readState(directory.resolve(FILE_NAME));
        keyHashes = collectKeyHashes(state);
        // The node may replace its stored map as soon as it runs.
        applyShardMap(shardMapReader.get());
    }

    private static SavedRevocations readState(Path file) {
        try {
            return SavedRevocations.parseFrom(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return SavedRevocations.getDefaultInstance();
        } catch (IOException e) {
            LOGGER.severe("Cannot read %s, so only the keys of the shard map are revoked: %s".formatted(FILE_NAME, e));
            return SavedRevocations.getDefaultInstance();
        }
    }

    /** Returns the hashes of the revoked keys, and tries to return a lost one to the shard map. One thread calls this periodically. */
    public Set<String> refreshKeyHashes() {
        applyShardMap(shardMapReader.get());
        if ((!isSaved || state.getLostKeysCount() > 0) && retryRate.tryAcquire()) {
            saveIfChanged();
            state.getLostKeysList().stream().findFirst().ifPresent(revoker);
        }
        return keyHashes;
    }

    /** Adds the keys of {@code peerShardMap}. They are not saved, because that map may be stale or of another cluster. */
    public Set<String> refreshKeyHashes(ShardMap peerShardMap) {
        Set<String> ownKeyHashes = refreshKeyHashes();
        return peerShardMap.getRevokedKeysCount() == 0
                ? ownKeyHashes
                : Sets.union(
                        ownKeyHashes,
                        Set.copyOf(Lists.transform(peerShardMap.getRevokedKeysList(), RevokedKey::getKeyHash)));
    }

    private void applyShardMap(ShardMap shardMap) {
        ShardMap basis = state.getBasis();
        boolean isSameCluster = shardMap.getClusterId().equals(basis.getClusterId());
        boolean isSuccessor = isSameCluster && MapBranches.descendsFrom(shardMap, basis);
        if (shardMap.getVersion() == 0
                || (shardMap.getRevokedKeysList().equals(basis.getRevokedKeysList())
                        && (isSuccessor || keyHashes.isEmpty()))) {
            return;
        }
        Set<String> mapKeyHashes = Set.copyOf(Lists.transform(shardMap.getRevokedKeysList(), RevokedKey::getKeyHash));
        Iterable<RevokedKey> keptKeys = Iterables.concat(
                isSameCluster ? state.getLostKeysList() : List.of(),
                isSameCluster && !isSuccessor ? basis.getRevokedKeysList() : List.of());
        state = SavedRevocations.newBuilder()
                .setBasis(ShardMap.newBuilder()
                        .setClusterId(shardMap.getClusterId())
                        .setBranchId(shardMap.getBranchId())
                        .setVersion(shardMap.getVersion())
                        .addAllRevokedKeys(shardMap.getRevokedKeysList()))
                .addAllLostKeys(Iterables.filter(keptKeys, key -> !mapKeyHashes.contains(key.getKeyHash())))
                .build();
        keyHashes = collectKeyHashes(state);
        if (state.getLostKeysCount() > 0) {
            LOGGER.warning("The shard map has lost revocations, which this node repeats: keyHashes="
                    + Lists.transform(state.getLostKeysList(), RevokedKey::getKeyHash));
        }
        isSaved = false;
        saveIfChanged();
    }

    private static Set<String> collectKeyHashes(SavedRevocations state) {
        return Stream.concat(state.getBasis().getRevokedKeysList().stream(), state.getLostKeysList().stream())
                .map(RevokedKey::getKeyHash)
                .collect(Collectors.toUnmodifiableSet());
    }

    private void saveIfChanged() {
        if (!isSaved) {
            try {
                DurableFiles.replaceFile(directory, FILE_NAME, state.toByteArray());
                isSaved = true;
            } catch (IOException e) {
                LOGGER.fine("Cannot write %s: %s".formatted(FILE_NAME, e));
            }
        }
    }

    /** Any thread may call this. */
    public Optional<String> findProblem() {
        int lostKeyCount = state.getLostKeysCount();
        return lostKeyCount == 0
                ? Optional.empty()
                : Optional.of("has %d revoked keys that the shard map has lost, and that other nodes may accept"
                        .formatted(lostKeyCount));
    }
}

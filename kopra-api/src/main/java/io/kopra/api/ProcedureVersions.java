package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.Optional;

/** The transitions of {@link ProcedureState}, which commands compute and nodes check. */
public final class ProcedureVersions {
    public static final int MAX_VERSION_COUNT = 10;
    public static final int MAX_JAR_COUNT = 32;

    private static final int RESET_TOKEN_CLUSTER_VERSION = 3;

    private ProcedureVersions() {}

    /** Version 0 always exists, and has no jar. */
    public static Optional<ProcedureVersion> findVersion(ProcedureState state, int number) {
        return number == 0
                ? Optional.of(ProcedureVersion.getDefaultInstance())
                : state.getVersionsList().stream()
                        .filter(version -> version.getNumber() == number)
                        .findFirst();
    }

    public static ProcedureVersion getActiveVersion(ProcedureState state) {
        return findVersion(state, state.getActiveNumber()).orElseThrow();
    }

    /** Gives {@code version} the next number and activates it. Returns {@code state} if the same jars are active. */
    public static ProcedureState addVersion(ProcedureState state, ProcedureVersion version) {
        if (getActiveVersion(state).getJarHashesList().equals(version.getJarHashesList())) {
            return state;
        }
        List<ProcedureVersion> versions = state.getVersionsList();
        int number = versions.isEmpty() ? 1 : versions.get(versions.size() - 1).getNumber() + 1;
        return activateVersion(state, number).toBuilder()
                .clearVersions()
                .addAllVersions(versions.stream()
                        .filter(kept -> versions.size() < MAX_VERSION_COUNT
                                || kept.getNumber() != getOldestInactiveNumber(state))
                        .toList())
                .addVersions(version.toBuilder().setNumber(number).setPreviousNumber(state.getActiveNumber()))
                .build();
    }

    private static int getOldestInactiveNumber(ProcedureState state) {
        return state.getVersions(state.getVersions(0).getNumber() == state.getActiveNumber() ? 1 : 0)
                .getNumber();
    }

    /** Returns {@code state} if version {@code number} is active. */
    public static ProcedureState activateVersion(ProcedureState state, int number) {
        return number == state.getActiveNumber()
                ? state
                : state.toBuilder()
                        .setRevision(state.getRevision() + 1)
                        .setActiveNumber(number)
                        .build();
    }

    /**
     * Returns {@code next}, an operator's change of {@code shardMap}, with the map's reset token. So the first command after a loss takes a
     * revision even if its version is already active, and no node repeats a lost deployment afterwards.
     */
    public static ProcedureState addResetToken(ShardMap shardMap, ProcedureState next) {
        long resetToken = shardMap.getShards(Shards.computeShard(Shards.SYSTEM_GROUP_ID, shardMap.getShardsCount()))
                .getResetToken();
        if (resetToken == next.getResetToken() || shardMap.getClusterVersion() < RESET_TOKEN_CLUSTER_VERSION) {
            return next;
        }
        return next.toBuilder()
                .setRevision(shardMap.getProcedures().getRevision() + 1)
                .setResetToken(resetToken)
                .build();
    }

    /**
     * Returns the map with {@code next}, which is {@code shardMap} itself if that already has it.
     *
     * @throws KopraException with {@code INVALID_REQUEST} if {@code next} is malformed or does not follow the map's revision
     */
    public static ShardMap applyState(ShardMap shardMap, ProcedureState next) {
        if (next.equals(shardMap.getProcedures())) {
            return shardMap;
        }
        requireTrue(
                next.getRevision() == shardMap.getProcedures().getRevision() + 1,
                "Another command has changed the procedures meanwhile; see `kopra procedure list`");
        requireTrue(next.getVersionsCount() <= MAX_VERSION_COUNT, "The version count is above " + MAX_VERSION_COUNT);
        requireTrue(
                findVersion(next, next.getActiveNumber()).isPresent(),
                "No version has active_number " + next.getActiveNumber());
        next.getVersionsList().forEach(version -> validateJarHashes(version.getJarHashesList()));
        return shardMap.toBuilder()
                .setVersion(shardMap.getVersion() + 1)
                .setProcedures(next)
                .build();
    }

    /** Nodes use the hashes as file names. */
    public static void validateJarHashes(List<String> jarHashes) {
        requireTrue(jarHashes.size() <= MAX_JAR_COUNT, "The jar count is above " + MAX_JAR_COUNT);
        requireTrue(
                jarHashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}")),
                "Each of jar_hashes must have 64 lowercase hexadecimal digits");
    }

    private static void requireTrue(boolean isAllowed, String refusal) {
        if (!isAllowed) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, refusal);
        }
    }
}

package io.kopra.backup.task;

import io.kopra.api.proto.RepositoryLocation;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.ObjectStore;

/** A repository on a node, with the latest credentials that any task of one command has brought. Thread-safe. */
public final class RepositorySession implements AutoCloseable {
    private final Repository repository;
    private RepositoryLocation location;

    /** Call {@link #updateCredentials} before the first request. */
    public RepositorySession(RepositoryLocation sessionKey) {
        location = sessionKey;
        repository = new Repository(ObjectStore.openStore(this::getLocation, /* wasReachable= */ true));
    }

    /** Returns a value that is equal for the locations of one command. */
    public static RepositoryLocation createSessionKey(RepositoryLocation location) {
        RepositoryLocation.Builder key = location.toBuilder();
        if (location.getS3().getSessionId() != 0) {
            key.getS3Builder()
                    .clearAccessKeyId()
                    .clearSecretAccessKey()
                    .clearSessionToken()
                    .clearExpirationMillis();
        }
        return key.build();
    }

    /** Ignores a delayed task's older credentials. */
    public synchronized void updateCredentials(RepositoryLocation received) {
        if (received.getS3().getExpirationMillis() >= location.getS3().getExpirationMillis()) {
            location = received;
        }
    }

    public synchronized RepositoryLocation getLocation() {
        return location;
    }

    public Repository getRepository() {
        return repository;
    }

    @Override
    public void close() {
        repository.close();
    }
}

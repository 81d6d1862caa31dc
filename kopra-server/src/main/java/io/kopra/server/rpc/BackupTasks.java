package io.kopra.server.rpc;

import com.google.common.base.Suppliers;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.kopra.api.KopraException;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.NodeTaskRunner;
import io.kopra.backup.PartitionExecutor;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.task.RepositorySession;
import io.kopra.backup.task.SharedResources;
import io.kopra.backup.task.TaskExecutor;
import io.kopra.backup.task.TaskHost;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.server.config.NodeConfig.NetworkConfig;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs an operator's backup tasks. They read rows from the store, and do all else as a client of this node. */
public final class BackupTasks {
    /** The command and each peer send a few at a time. They share the limits of one {@link TaskExecutor}. */
    private static final int MAX_CONCURRENT_TASKS = 128;

    /** Enough to hide the latency of the disk and the repository. */
    private static final int MAX_CONCURRENT_COPIES = 8;

    /** What the partition tasks of one backup share. */
    private record Dispatcher(AdminClient admin, NodeTaskRunner.NodeUsages nodes) {}

    private static final Executor IDLE_EXECUTOR =
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS, Thread::startVirtualThread);

    private final SharedResources<ClientConfig, KopraClient> clients =
            new SharedResources<>(KopraClient::new, KopraClient::close, IDLE_EXECUTOR);
    private final SharedResources<RepositoryLocation, RepositorySession> sessions =
            new SharedResources<>(RepositorySession::new, RepositorySession::close, IDLE_EXECUTOR);
    private final SharedResources<String, Dispatcher> dispatchersByBackupId = new SharedResources<>(
            _ -> openDispatcher(), dispatcher -> dispatcher.admin().close(), IDLE_EXECUTOR);
    private final NetworkConfig network;
    private final Supplier<ShardMap> shardMapReader;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_TASKS);
    private final Supplier<TaskExecutor> executor;

    /** {@code shardMapReader} may be called on any thread. */
    public BackupTasks(NetworkConfig network, Supplier<ShardMap> shardMapReader, TaskHost host) {
        executor = Suppliers.memoize(() -> new TaskExecutor(host, MAX_CONCURRENT_COPIES));
        this.network = network;
        this.shardMapReader = shardMapReader;
    }

    /** Answers on a new thread. Cancelling the call stops the task. */
    void startTask(BackupTask task, ServerCallStreamObserver<BackupTaskResult> responses) {
        if (!permits.tryAcquire()) {
            responses.onError(Status.RESOURCE_EXHAUSTED
                    .withDescription(MAX_CONCURRENT_TASKS + " backup tasks are already running")
                    .asException());
            return;
        }
        Thread thread = Thread.ofPlatform().name("kopra-backup").daemon().unstarted(() -> {
            BackupTaskResult result;
            try {
                result = executeTask(task);
            } catch (RuntimeException failure) {
                result = describeFailure(failure);
            } finally {
                permits.release();
            }
            responses.onNext(result);
            responses.onCompleted();
        });
        responses.setOnCancelHandler(thread::interrupt);
        thread.start();
    }

    private BackupTaskResult executeTask(BackupTask task) {
        return sessions.callWithResource(RepositorySession.createSessionKey(task.getLocation()), session -> {
            session.updateCredentials(task.getLocation());
            if (task.getKindCase() == BackupTask.KindCase.KIND_NOT_SET) {
                return BackupTaskResult.getDefaultInstance();
            }
            Repository repository = session.getRepository();
            if (!task.hasRelease() && !task.hasReleasePartition()) {
                // Fails if this node's directory is not the one that the command sees.
                repository.checkBackupExists(task.getBackupId());
            }
            if (PartitionExecutor.isPartitionTask(task)) {
                return dispatchersByBackupId.callWithResource(
                        task.getBackupId(), dispatcher -> executePartitionTask(task, session, dispatcher));
            }
            return clients.callWithResource(
                    createClientConfig(), client -> executor.get().executeTask(task, () -> repository, () -> client));
        });
    }

    private Dispatcher openDispatcher() {
        return new Dispatcher(new AdminClient(createClientConfig()), new NodeTaskRunner.NodeUsages());
    }

    private BackupTaskResult executePartitionTask(BackupTask task, RepositorySession session, Dispatcher dispatcher) {
        ClusterControl control = new ClusterControl(
                dispatcher.admin(), shardMapReader.get(), Duration.ofMillis(task.getRequestTimeoutMillis()));
        Queue<String> notices = new ConcurrentLinkedQueue<>();
        TaskRunner runner = new NodeTaskRunner(
                control, task.toBuilder().clearKind().build(), session::getLocation, dispatcher.nodes(), notices::add);
        BackupTaskResult result = new PartitionExecutor(control, runner).executeTask(task, session::getRepository);
        return result.toBuilder().addAllNotices(notices).build();
    }

    private ClientConfig createClientConfig() {
        return SelfClients.createConfig(network, shardMapReader.get());
    }

    private static BackupTaskResult describeFailure(RuntimeException failure) {
        BackupTaskResult.Builder result =
                BackupTaskResult.newBuilder().setErrorMessage(String.valueOf(failure.getMessage()));
        switch (failure) {
            case BackupException exception -> result.setErrorCode(exception.getCode());
            case KopraException exception ->
                result.setErrorCode(exception.getCode().name())
                        .setErrorMessage(exception.getError().getMessage());
            case UncheckedIOException _ -> result.setErrorCode("IO_ERROR");
            default -> result.setErrorCode("INTERNAL").setErrorMessage(failure.toString());
        }
        return result.build();
    }
}

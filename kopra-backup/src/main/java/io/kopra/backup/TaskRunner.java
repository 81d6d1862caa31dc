package io.kopra.backup;

import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.task.TaskExecutor;
import io.kopra.backup.task.TaskHost;
import io.kopra.client.KopraClient;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Splits work on groups into tasks, and runs them in this process or on nodes. Thread-safe. */
public interface TaskRunner {
    /** Work on one group, which is best done by the group's voter in {@code site}. */
    record Assignment<T>(String groupId, int site, T work) {}

    /** Returns the results of the tasks that {@code createTask} makes of batches of the work. */
    <T> List<BackupTaskResult> runTasks(
            List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask);

    /** Runs a task of the {@link PartitionExecutor}, whose {@code PartitionTask} names {@code partition}. */
    BackupTaskResult runPartitionTask(ClusterControl control, Partition partition, BackupTask.Builder task);

    /** Returns how many partitions must be in progress to keep all executors busy. */
    int getPartitionConcurrency();

    /** Returns a runner that moves all data through this process. {@code template} has the limits of each task. */
    static TaskRunner createLocalRunner(
            BackupTask template, Supplier<Repository> repositorySource, Supplier<KopraClient> clientSource) {
        TaskExecutor executor = new TaskExecutor(new TaskHost() {}, 128);
        return new TaskRunner() {
            @Override
            public <T> List<BackupTaskResult> runTasks(
                    List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask) {
                BackupTask.Builder task = createTask.apply(
                        assignments.stream().map(Assignment::work).toList());
                return List.of(executor.executeTask(task.mergeFrom(template).build(), repositorySource, clientSource));
            }

            @Override
            public BackupTaskResult runPartitionTask(
                    ClusterControl control, Partition partition, BackupTask.Builder task) {
                return new PartitionExecutor(control, this).executeTask(task.build(), repositorySource);
            }

            @Override
            public int getPartitionConcurrency() {
                return 16;
            }
        };
    }
}

package io.kopra.backup;

import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.ConcurrentTasks;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Runs one step of a command on every partition. */
final class Partitions {
    private Partitions() {}

    static void visitPartitions(
            String stepName,
            List<Partition> partitions,
            TaskRunner runner,
            Consumer<String> progressPrinter,
            Consumer<Partition> visitor) {
        int shardCount = partitions.stream()
                .mapToInt(partition -> partition.endShard() - partition.firstShard())
                .sum();
        ProgressBar progress = new ProgressBar(progressPrinter, stepName, shardCount, "shards");
        // Adjacent partitions have the same nodes. In bit-reversed order, those in progress are spread over all nodes.
        List<Partition> spreadPartitions = partitions.stream()
                .sorted(Comparator.comparingInt(partition -> Integer.reverse(partition.index())))
                .toList();
        ConcurrentTasks.runForEach(spreadPartitions, runner.getPartitionConcurrency(), partition -> {
            visitor.accept(partition);
            progress.addCompleted(partition.endShard() - partition.firstShard());
        });
        progress.finishStep();
    }
}

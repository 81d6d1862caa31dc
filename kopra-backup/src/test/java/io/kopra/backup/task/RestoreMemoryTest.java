package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.EncodedFields;
import io.kopra.api.Mutations;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.Step;
import io.kopra.backup.repository.MemoryStore;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RestoreMemoryTest {
    private static final int BUDGET_BYTES = 16 << 20;

    /** The server never answers, so the restore retains its decoded chunk until it is cancelled. */
    @Test
    void deadLetterWhoseFieldsFillTheBudgetIsRestoredAlone()
            throws IOException, InterruptedException, ExecutionException {
        Repository repository = new Repository(new MemoryStore());
        BackupTask restoreTask = createRestoreTask(repository);
        BackupTask.Builder verifyTask = BackupTask.newBuilder();
        verifyTask.getVerifyBuilder().addGroupsBuilder().setGroupId("empty");
        TaskExecutor executor = new TaskExecutor(new TaskHost() {}, 1, BUDGET_BYTES);

        try (ExecutorService threads = Executors.newCachedThreadPool();
                ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                KopraClient client = new KopraClient(new ClientConfig(
                        "a", Map.of("a", List.of("127.0.0.1:" + server.getLocalPort())), null, Map.of()))) {
            Future<?> restore = threads.submit(() -> executor.executeTask(restoreTask, () -> repository, () -> client));
            Future<?> verification = repeatUntilBlocked(threads, () -> {
                assertThat(restore).isNotDone();
                executor.executeTask(verifyTask.build(), () -> repository, () -> client);
            });

            assertThat(restore.cancel(true)).isTrue();
            verification.get();
        }
    }

    private static Future<?> repeatUntilBlocked(ExecutorService threads, Runnable task)
            throws InterruptedException, ExecutionException {
        for (int attempt = 0; attempt < 300; attempt++) {
            Future<?> result = threads.submit(task);
            try {
                result.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                return result;
            }
            Thread.sleep(100);
        }
        throw new AssertionError("task never waited for the memory budget");
    }

    private static BackupTask createRestoreTask(Repository repository) {
        Step step = Step.newBuilder()
                .setMutation(Mutations.createPut(ByteString.copyFromUtf8("k"), ByteString.copyFromUtf8("v")))
                .build();
        int fieldsPerStep = 4;
        GroupChunk.Builder chunk = GroupChunk.newBuilder();
        chunk.addMessagesBuilder()
                .getDeadLetterBuilder()
                .getMessageBuilder()
                .addReceiverGroupIds("mailbox")
                .getConditionalWriteBuilder()
                .addAllSteps(
                        Collections.nCopies(BUDGET_BYTES / EncodedFields.HEAP_BYTES_PER_FIELD / fieldsPerStep, step));
        GroupEntry.Builder entry = GroupEntry.newBuilder().setGroupId("mailbox");
        PackWriter packs = new PackWriter(repository);
        packs.writeChunk(entry, chunk.build());
        packs.flushPack();
        BackupTask.Builder task = BackupTask.newBuilder().setRequestTimeoutMillis(300_000);
        task.getRestoreBuilder().getTemplateBuilder().setGeneration(1);
        task.getRestoreBuilder().addGroupsBuilder().setEntry(entry);
        return task.build();
    }
}

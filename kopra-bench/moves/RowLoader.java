import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;

private static final int MAX_ROW_BYTES = 2_000;
private static final int ROWS_PER_COMMIT = 250;
private static final int MAX_CONCURRENT_BYTES = 64_000_000;
private static final int MAX_THREAD_COUNT = 1_000;

/** Arguments: the client configuration, a number of groups, and the bytes of each group. Its rows compress 2:1. */
void main(String[] arguments) throws Exception {
    int groupCount = Integer.parseInt(arguments[1]);
    int groupBytes = Integer.parseInt(arguments[2]);
    int threadCount = Math.clamp(MAX_CONCURRENT_BYTES / groupBytes, 1, MAX_THREAD_COUNT);
    try (KopraClient client = new KopraClient(ClientConfig.loadFile(Path.of(arguments[0])));
            ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Future<?>> loads = IntStream.range(0, threadCount)
                .<Future<?>>mapToObj(firstIndex -> executor.submit(() -> {
                    for (int index = firstIndex; index < groupCount; index += threadCount) {
                        loadGroup(client, "group-" + index, groupBytes);
                    }
                }))
                .toList();
        for (Future<?> load : loads) {
            load.get();
        }
    }
}

private void loadGroup(KopraClient client, String groupId, int groupBytes) {
    int rowBytes = Math.min(groupBytes, MAX_ROW_BYTES);
    int rowCount = groupBytes / rowBytes;
    Writes.Builder writes = Writes.newBuilder();
    for (int row = 1; row <= rowCount; row++) {
        byte[] randomBytes = new byte[rowBytes / 2];
        ThreadLocalRandom.current().nextBytes(randomBytes);
        writes.addMutations(Mutations.createPut(
                ByteString.copyFromUtf8("row-%07d".formatted(row)),
                ByteString.copyFrom(Arrays.copyOf(randomBytes, rowBytes))));
        if (row % ROWS_PER_COMMIT == 0 || row == rowCount) {
            CommitOutcome outcome = client.commitWrites(groupId, writes.build(), Duration.ofSeconds(120));
            if (!(outcome instanceof CommitOutcome.Committed)) {
                throw new IllegalStateException("The load of %s failed: %s".formatted(groupId, outcome));
            }
            writes.clear();
        }
    }
}

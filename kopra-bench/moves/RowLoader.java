import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;

private static final int ROW_BYTES = 2_000;
private static final int ROWS_PER_COMMIT = 250;
private static final int THREAD_COUNT = 64;

/** Arguments: the client configuration, and a number of groups. Each group gets 1 MB of rows that compress 2:1. */
void main(String[] arguments) throws Exception {
    try (KopraClient client = new KopraClient(ClientConfig.loadFile(Path.of(arguments[0])));
            ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
        List<Future<?>> loads = IntStream.range(0, Integer.parseInt(arguments[1]))
                .<Future<?>>mapToObj(index -> executor.submit(() -> loadGroup(client, "group-" + index)))
                .toList();
        for (Future<?> load : loads) {
            load.get();
        }
    }
}

private void loadGroup(KopraClient client, String groupId) {
    Writes.Builder writes = Writes.newBuilder();
    for (int row = 1; row <= 1_000_000 / ROW_BYTES; row++) {
        byte[] randomBytes = new byte[ROW_BYTES / 2];
        ThreadLocalRandom.current().nextBytes(randomBytes);
        writes.addMutations(Mutations.createPut(
                ByteString.copyFromUtf8("row-%07d".formatted(row)),
                ByteString.copyFrom(Arrays.copyOf(randomBytes, ROW_BYTES))));
        if (row % ROWS_PER_COMMIT == 0) {
            CommitOutcome outcome = client.commitWrites(groupId, writes.build(), Duration.ofSeconds(120));
            if (!(outcome instanceof CommitOutcome.Committed)) {
                throw new IllegalStateException("The load of %s failed: %s".formatted(groupId, outcome));
            }
            writes.clear();
        }
    }
}

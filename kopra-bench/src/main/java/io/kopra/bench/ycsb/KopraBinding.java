package io.kopra.bench.ycsb;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Writes;
import io.kopra.bench.workload.GroupSweeper;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * The YCSB binding. A record is a group with one row for each field, and every read is current. The properties are {@code
 * kopra.config} and, optionally, {@code kopra.site}.
 */
public final class KopraBinding extends DB {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    // YCSB creates a binding for each thread, and they share one client. Guarded by the class.
    private static @Nullable KopraClient sharedClient;
    private static int bindingCount;

    private @Nullable KopraClient client;

    @Override
    public void init() throws DBException {
        String configFile = getProperties().getProperty("kopra.config");
        if (configFile == null) {
            throw new DBException("The property kopra.config must name a client configuration file");
        }
        ClientConfig config = ClientConfig.loadFile(Path.of(configFile));
        client = acquireClient(config.withSite(getProperties().getProperty("kopra.site", config.site())));
    }

    @Override
    public void cleanup() {
        releaseClient();
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        List<Row> rows;
        try {
            rows = GroupSweeper.readAllRows(getClient(), formatGroupId(table, key), ImmutableList::copyOf);
        } catch (KopraException exception) {
            return convertFailure(exception);
        }
        for (Row row : rows) {
            String field = row.getKey().toStringUtf8();
            if (fields == null || fields.contains(field)) {
                result.put(field, new ByteArrayByteIterator(row.getValue().toByteArray()));
            }
        }
        return rows.isEmpty() ? Status.NOT_FOUND : Status.OK;
    }

    /** Groups have no order, so workload E does not apply. */
    @Override
    @SuppressWarnings("NonApiType") // The signature is that of YCSB.
    public Status scan(
            String table,
            String startKey,
            int recordCount,
            Set<String> fields,
            Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        Writes.Builder writes = Writes.newBuilder();
        values.forEach((field, value) -> writes.addMutations(
                Mutations.createPut(Key.fromText(field).bytes(), ByteString.copyFrom(value.toArray()))));
        return convertOutcome(getClient().commitWrites(formatGroupId(table, key), writes.build(), TIMEOUT));
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return update(table, key, values);
    }

    @Override
    public Status delete(String table, String key) {
        return convertOutcome(getClient().deleteGroup(formatGroupId(table, key), TIMEOUT));
    }

    private KopraClient getClient() {
        return Objects.requireNonNull(client, "init was not called");
    }

    private static String formatGroupId(String table, String key) {
        return table + "/" + key;
    }

    private static Status convertOutcome(CommitOutcome outcome) {
        try {
            outcome.requireCommitted();
            return Status.OK;
        } catch (KopraException exception) {
            return convertFailure(exception);
        }
    }

    private static Status convertFailure(KopraException exception) {
        return new Status(exception.getCode().name(), "Kopra refused the request, or its outcome is unknown");
    }

    private static synchronized KopraClient acquireClient(ClientConfig config) {
        if (sharedClient == null) {
            sharedClient = new KopraClient(config);
        }
        bindingCount++;
        return sharedClient;
    }

    private static synchronized void releaseClient() {
        if (--bindingCount == 0 && sharedClient != null) {
            sharedClient.close();
            sharedClient = null;
        }
    }
}

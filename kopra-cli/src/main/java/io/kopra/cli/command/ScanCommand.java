package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Row;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.KopraClient;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "Read a group's rows in key order, all at one position.")
public final class ScanCommand implements KopraCommand {
    /** JSON output is built in memory; text output is streamed and has no limit. */
    private static final long MAX_JSON_BYTES = 128 << 20;

    private static final int JSON_ROW_OVERHEAD_BYTES = 64;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    ReadOptions read = new ReadOptions();

    @Mixin
    KeyEncoding encoding = new KeyEncoding();

    @Parameters(index = "0", paramLabel = "GROUP")
    String groupId = "";

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only keys that start with this.")
    String prefix = "";

    @Option(names = "--after", paramLabel = "KEY", description = "Only keys above this one.")
    @Nullable
    String afterKey;

    @Option(names = "--limit", paramLabel = "N", description = "At most N rows.")
    long maxRowCount = Long.MAX_VALUE;

    @Override
    public CommandResult runCommand(Terminal terminal) {
        checkArgument(maxRowCount > 0, "--limit must be positive, but is %s", maxRowCount);
        KeyRange range = createRange();
        try (KopraClient client = new KopraClient(connection.loadConfig())) {
            return client.runReadOnlyTransaction(
                    groupId,
                    read.getMode(),
                    connection.getTimeout(),
                    transaction -> scanRows(transaction, range, terminal));
        }
    }

    private KeyRange createRange() {
        KeyRange range = KeyRanges.createPrefixRange(encoding.parseKey(prefix));
        if (afterKey == null) {
            return range;
        }
        ByteString start = KeyRanges.computeSuccessor(encoding.parseKey(afterKey));
        if (!KeyRanges.isBeforeEnd(start, range.getEnd())) {
            // An empty range is valid, but one whose start is above its end is not.
            return KeyRanges.createRange(range.getEnd(), range.getEnd());
        }
        return KeyRanges.compareKeys(start, range.getStart()) > 0
                ? KeyRanges.createRange(start, range.getEnd())
                : range;
    }

    private CommandResult scanRows(ReadTransaction transaction, KeyRange range, Terminal terminal) {
        JsonArray rows = new JsonArray();
        long rowCount = 0;
        long jsonBytes = 0;
        boolean hasMore = false;
        for (Row row : transaction.iterateRows(range)) {
            if (Thread.interrupted()) {
                throw new CommandException("INTERRUPTED", "The scan was interrupted");
            }
            hasMore = rowCount++ == maxRowCount;
            if (hasMore) {
                break;
            }
            if (terminal.isJson()) {
                jsonBytes += row.getSerializedSize() + JSON_ROW_OVERHEAD_BYTES;
                if (jsonBytes > MAX_JSON_BYTES) {
                    throw new CommandException(
                            "LIMIT_EXCEEDED",
                            "With --json, a scan returns at most %d bytes; use --limit and --after"
                                    .formatted(MAX_JSON_BYTES));
                }
                JsonObject rowJson = new JsonObject();
                encoding.addKeyField(rowJson, "key", row.getKey());
                encoding.addField(rowJson, "value", row.getValue());
                rows.add(rowJson);
            } else if (!terminal.printLine(
                    encoding.formatKey(row.getKey()) + "\t" + encoding.formatBytes(row.getValue()))) {
                break;
            }
        }
        JsonObject json = new JsonObject();
        HistoryIdOption.addPosition(json, transaction.getPosition(), transaction.getHistoryId());
        json.addProperty("reset_token", HexFormat.of().toHexDigits(transaction.getResetToken()));
        json.add("rows", rows);
        json.addProperty("has_more", hasMore);
        return CommandResult.createSuccess(json, "");
    }
}

package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.kopra.api.HistoryIds;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AsyncKopraClient;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        description = {
            "Print a group's committed changes, in order and without gaps.",
            "It runs until --timeout or --count if given, and otherwise until interrupted. With --json it collects the"
                    + " changes until the timeout."
        })
public final class WatchCommand implements KopraCommand {
    private static final Duration MAX_POLL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MIN_POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final long MAX_JSON_BYTES = 32 << 20;
    private static final Set<ErrorCode> TRANSIENT_CODES =
            Set.of(ErrorCode.NO_MAJORITY, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    KeyEncoding encoding = new KeyEncoding();

    @Parameters(index = "0", paramLabel = "GROUP")
    String groupId = "";

    @Option(names = "--after-position", paramLabel = "P", description = "Default: the current position.")
    @Nullable
    Long afterPosition;

    @Mixin
    HistoryIdOption historyIdOption = new HistoryIdOption();

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only changes to keys that start with this.")
    String prefix = "";

    @Option(
            names = "--positions-only",
            description = "Print only the latest position. Such a watch never falls behind.")
    boolean isPositionsOnly;

    @Option(names = "--count", paramLabel = "N", description = "End after N changes.")
    long maxChangeCount = Long.MAX_VALUE;

    @Option(names = "--json-lines", description = "Print each change as one line of JSON.")
    boolean isJsonLines;

    private final JsonArray changes = new JsonArray();
    private long position;
    private long historyId;
    private long changeCount;
    private long jsonBytes;
    private boolean isFinished;

    /** Why no site serves the watch at present. */
    private @Nullable RequestError failure;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        checkArgument(maxChangeCount > 0, "--count must be positive, but is %s", maxChangeCount);
        historyId = historyIdOption.parseHistoryId("--after-position", afterPosition);
        try (AsyncKopraClient client = connection.openClient()) {
            if (afterPosition == null) {
                Response current = client.executeRead(
                                groupId, ReadRequest.getDefaultInstance(), connection.getTimeout())
                        .get();
                position = current.getPosition();
                historyId = current.getHistoryId();
            } else {
                position = afterPosition;
            }
            terminal.printProgress("Watching after position " + HistoryIds.formatPosition(position, historyId));
            try {
                followChanges(client, terminal);
            } catch (InterruptedException _) {
                // The usual end of a watch.
            }
        }
        CommandResult result = CommandResult.createSuccess(
                Map.of("position", position, "history_id", HistoryIds.formatId(historyId), "changes", changes), "");
        return failure == null ? result : result.withError(ExitStatus.FAILURE, CommandError.fromRequestError(failure));
    }

    /** Polls on this thread, so a slow reader of the output delays the next poll instead of filling a queue. */
    private void followChanges(AsyncKopraClient client, Terminal terminal)
            throws InterruptedException, ExecutionException {
        boolean hasDeadline = terminal.isJson() || connection.timeout != null;
        long deadlineNanos = System.nanoTime() + connection.getTimeout().toNanos();
        WatchRequest.Builder request = WatchRequest.newBuilder()
                .setRange(KeyRanges.createPrefixRange(encoding.parseKey(prefix)))
                .setIsPositionsOnly(isPositionsOnly);
        do {
            long remainingNanos = hasDeadline ? deadlineNanos - System.nanoTime() : Long.MAX_VALUE;
            Duration timeout = Duration.ofNanos(
                    Math.clamp(remainingNanos, MIN_POLL_TIMEOUT.toNanos(), MAX_POLL_TIMEOUT.toNanos()));
            try {
                handleResponse(
                        client.pollChanges(
                                        groupId,
                                        request.setAfterPosition(position)
                                                .setHistoryId(historyId)
                                                .build(),
                                        timeout,
                                        Duration.ofNanos(remainingNanos).minus(timeout))
                                .get(),
                        terminal);
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof KopraException cause)) {
                    throw e;
                }
                handleFailure(cause.getError(), terminal);
            }
        } while (!isFinished && (!hasDeadline || deadlineNanos - System.nanoTime() > MIN_POLL_TIMEOUT.toNanos()));
    }

    private void handleFailure(RequestError error, Terminal terminal) throws InterruptedException {
        isFinished = !TRANSIENT_CODES.contains(error.getCode());
        if (failure == null && !isFinished) {
            terminal.printProgress("Cut off, retrying: "
                    + Text.escapeText(CommandError.fromRequestError(error).toString()));
        }
        failure = error;
        Thread.sleep(RETRY_DELAY);
    }

    private void handleResponse(Response response, Terminal terminal) {
        if (failure != null) {
            terminal.printProgress("Reconnected");
            failure = null;
        }
        for (Change change : response.getChangesList()) {
            boolean acceptsMore = printChange(change, terminal);
            position = change.getPosition();
            historyId = change.getHistoryId();
            isFinished = !acceptsMore || ++changeCount == maxChangeCount;
            if (isFinished) {
                return;
            }
        }
        position = response.getPosition();
        historyId = response.getHistoryId();
    }

    /** Returns whether the output accepts more changes. */
    private boolean printChange(Change change, Terminal terminal) {
        if (terminal.isJson()) {
            changes.add(convertToJson(change));
            jsonBytes += change.getSerializedSize();
            return jsonBytes < MAX_JSON_BYTES;
        }
        if (isJsonLines) {
            return terminal.printLine(Json.formatValue(convertToJson(change)));
        }
        if (isPositionsOnly) {
            return terminal.printLine(Long.toString(change.getPosition()));
        }
        return terminal.printLine(change.getMutationsList().stream()
                .map(mutation -> change.getPosition() + "\t" + DataEncoding.getKind(mutation) + "\t"
                        + DataEncoding.getFields(mutation).entrySet().stream()
                                .map(field -> field.getKey().equals("value")
                                        ? encoding.formatBytes(field.getValue())
                                        : encoding.formatKey(field.getValue()))
                                .collect(Collectors.joining("\t")))
                .collect(Collectors.joining("\n")));
    }

    private JsonObject convertToJson(Change change) {
        JsonArray mutations = new JsonArray();
        for (Mutation mutation : change.getMutationsList()) {
            mutations.add(encoding.describeMutation(mutation));
        }
        JsonObject json = new JsonObject();
        HistoryIdOption.addPosition(json, change.getPosition(), change.getHistoryId());
        json.add("mutations", mutations);
        return json;
    }
}

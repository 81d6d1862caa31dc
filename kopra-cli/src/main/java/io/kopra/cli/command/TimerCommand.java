package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.CommitOutcome;
import io.kopra.client.TimerPage;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "timer",
        description = "Set, list, cancel and resume the timers of a group.",
        subcommands = {
            TimerCommand.SetTimer.class,
            TimerCommand.ListTimers.class,
            TimerCommand.Cancel.class,
            TimerCommand.Resume.class,
            TimerCommand.ResumeAll.class
        })
public final class TimerCommand {
    /** A write of one named timer. */
    abstract static class TimerWrite extends WriteCommand {
        @Mixin
        KeyEncoding encoding = new KeyEncoding();

        @Parameters(index = "1", paramLabel = "NAME", description = "The timer's key in its group.")
        String name = "";

        Key parseTimerKey() {
            return parseKey(name);
        }

        Key parseKey(String text) {
            return Key.fromBytes(encoding.parseKey(text));
        }

        static void setChange(CommitRequest.Builder commit, TimerChange change) {
            commit.setConditionalWrite(
                    new ConditionalWriteBuilder().changeTimer(change).build());
        }

        /** Adds whether the change had an effect as {@code fieldName}, and returns one of the two texts. */
        static String describeChange(
                CommitOutcome.Committed committed,
                JsonObject json,
                String fieldName,
                String changedText,
                String unchangedText) {
            if (committed.isResultErased()) {
                json.addProperty("is_result_erased", true);
                return "; the deletion of the group erased the result";
            }
            try {
                // A repeated --transaction-id returns the result of whichever write had it first.
                boolean isChanged = ConditionalWriteResult.parseFrom(committed.result())
                        .getIsTimerChangedList()
                        .contains(true);
                json.addProperty(fieldName, isChanged);
                return "; " + (isChanged ? changedText : unchangedText);
            } catch (InvalidProtocolBufferException exception) {
                throw new UncheckedIOException("The transaction's result is not that of a timer change", exception);
            }
        }
    }

    @Command(name = "set", description = "Schedule a write or a procedure call. It replaces any timer with that name.")
    static final class SetTimer extends TimerWrite {
        @Option(names = "--after", paramLabel = "SECONDS", description = "From now, by this machine's clock.")
        @Nullable
        Double delaySeconds;

        @Option(names = "--at", paramLabel = "TIME", description = "ISO 8601, such as 2030-01-31T09:00:00+01:00.")
        @Nullable
        String dueTimeText;

        @Option(
                names = "--put",
                arity = "2",
                paramLabel = "KEY VALUE",
                hideParamSyntax = true,
                description = "Put a row. May be repeated.")
        List<String> putArguments = new ArrayList<>();

        @Option(names = "--delete", paramLabel = "KEY", description = "Delete a row, after any puts. May be repeated.")
        List<String> deletedKeys = new ArrayList<>();

        @Option(
                names = "--call",
                arity = "1..2",
                paramLabel = "PROCEDURE [ARGUMENT]",
                hideParamSyntax = true,
                description = "Call a procedure.")
        List<String> callArguments = new ArrayList<>();

        @Option(
                names = "--receiver",
                paramLabel = "GROUP",
                description = "Write or call this group instead. May be repeated.")
        List<String> receiverGroupIds = new ArrayList<>();

        private Instant dueTime = Instant.EPOCH;

        @Override
        void setAction(CommitRequest.Builder commit) {
            dueTime = parseDueTime();
            checkArgument(
                    dueTime.isAfter(Instant.EPOCH) && !dueTime.isAfter(Limits.MAX_DUE_TIME),
                    "The due time must be in the years 1970 to 9999, but is %s",
                    dueTime);
            TimerChange change = TimerChanges.createSchedule(parseTimerKey(), dueTime, createMessage());
            dueTime = Instant.ofEpochMilli(change.getSchedule().getDueMillis());
            commit.getWritesBuilder().addTimerChanges(change);
        }

        private Instant parseDueTime() {
            checkArgument((delaySeconds == null) != (dueTimeText == null), "Expected one of --after and --at");
            if (delaySeconds != null) {
                checkArgument(delaySeconds >= 0, "--after must be at least 0, but is %s", delaySeconds);
                return Instant.now().plusMillis((long) Math.ceil(delaySeconds * 1000));
            }
            try {
                return Instant.parse(dueTimeText);
            } catch (DateTimeParseException exception) {
                throw new IllegalArgumentException(
                        "--at must be an ISO 8601 time with seconds and an offset, such as 2030-01-31T08:00:00Z, but is '%s'"
                                .formatted(dueTimeText),
                        exception);
            }
        }

        private QueueMessage createMessage() {
            boolean hasMutations = !putArguments.isEmpty() || !deletedKeys.isEmpty();
            checkArgument(hasMutations == callArguments.isEmpty(), "Expected either --call, or --put and --delete");
            checkArgument(callArguments.size() <= 2, "Expected only one --call");
            QueueMessage.Builder message = QueueMessage.newBuilder().addAllReceiverGroupIds(receiverGroupIds);
            if (!hasMutations) {
                message.getProcedureCallBuilder()
                        .setName(callArguments.getFirst())
                        .setArgument(encoding.parseBytes(callArguments.size() == 2 ? callArguments.get(1) : ""));
                return message.build();
            }
            ConditionalWriteBuilder write = new ConditionalWriteBuilder();
            for (int index = 0; index < putArguments.size(); index += 2) {
                write.putValue(parseKey(putArguments.get(index)), encoding.parseBytes(putArguments.get(index + 1)));
            }
            deletedKeys.forEach(key -> write.deleteRow(parseKey(key)));
            return message.setConditionalWrite(write.build()).build();
        }

        @Override
        String describeReturnValue(CommitOutcome.Committed committed, JsonObject json) {
            // A repeated id may have committed with an earlier --after.
            if (transactionId != null && delaySeconds != null) {
                return "";
            }
            json.addProperty("due_time", dueTime.toString());
            return "; due at " + dueTime;
        }
    }

    @Command(name = "cancel", description = "Remove a timer, and report whether that prevented its call.")
    static final class Cancel extends TimerWrite {
        @Override
        void setAction(CommitRequest.Builder commit) {
            setChange(commit, TimerChanges.createCancel(parseTimerKey()));
        }

        @Override
        String describeReturnValue(CommitOutcome.Committed committed, JsonObject json) {
            return describeChange(
                    committed, json, "is_cancelled", "cancelled", "there is no such timer; it may have fired");
        }
    }

    @Command(name = "resume", description = "Make a timer pending that a restore or a revocation has suspended.")
    static final class Resume extends TimerWrite {
        @Override
        void setAction(CommitRequest.Builder commit) {
            setChange(commit, TimerChanges.createResume(parseTimerKey()));
        }

        @Override
        String describeReturnValue(CommitOutcome.Committed committed, JsonObject json) {
            return describeChange(committed, json, "is_resumed", "resumed", "there is no such suspended timer");
        }
    }

    @Command(name = "resume-all", description = "Resume a group's suspended timers, whose calls may already have run.")
    static final class ResumeAll implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Mixin
        KeyEncoding encoding = new KeyEncoding();

        @Parameters(paramLabel = "GROUP")
        String groupId = "";

        @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only the timers whose names start with this.")
        String prefix = "";

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            KeyRange range = KeyRanges.createPrefixRange(encoding.parseKey(prefix));
            try (AsyncKopraClient client = connection.openClient()) {
                long resumedCount = client.resumeTimers(groupId, range, connection.getTimeout())
                        .get();
                return CommandResult.createSuccess(
                        Map.of("resumed_count", resumedCount), "resumed %,d timers".formatted(resumedCount));
            }
        }
    }

    @Command(name = "list", description = "List one page of a group's pending and suspended timers, by name.")
    static final class ListTimers implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Mixin
        KeyEncoding encoding = new KeyEncoding();

        @Parameters(paramLabel = "GROUP")
        String groupId = "";

        @Option(names = "--after-name", paramLabel = "NAME", description = "The last name of the previous page.")
        @Nullable
        String afterName;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            KeyRange range = afterName == null
                    ? KeyRanges.ALL_KEYS
                    : KeyRanges.createRange(KeyRanges.computeSuccessor(encoding.parseKey(afterName)), ByteString.EMPTY);
            TimerPage page;
            try (AsyncKopraClient client = connection.openClient()) {
                page = client.listTimers(groupId, range, connection.getTimeout())
                        .get();
            }
            if (page.hasMore()) {
                ByteString lastKey = page.timers().getLast().getKey();
                terminal.printProgress("More may follow; continue with %s--after-name %s"
                        .formatted(
                                !encoding.isHex
                                                && TupleKeys.describeKey(lastKey)
                                                        .isPresent()
                                        ? "--tuple "
                                        : "",
                                encoding.formatKey(lastKey)));
            }
            JsonArray timers = new JsonArray();
            page.timers().forEach(timer -> timers.add(describeTimer(timer)));
            JsonObject json = new JsonObject();
            json.add("timers", timers);
            json.addProperty("has_more", page.hasMore());
            return CommandResult.createSuccess(
                    json,
                    Text.formatTable(
                            List.of("NAME", "DUE", "STATE", "RECEIVERS", "ACTION"),
                            page.timers().stream().map(this::formatRow).toList()));
        }

        private JsonObject describeTimer(Timer timer) {
            JsonObject json = new JsonObject();
            encoding.addKeyField(json, "name", timer.getKey());
            json.addProperty("due_time", formatDueTime(timer));
            json.addProperty("is_suspended", timer.getIsSuspended());
            JsonArray receivers = new JsonArray();
            listReceivers(timer).forEach(receivers::add);
            json.add("receiver_group_ids", receivers);
            QueueMessage message = timer.getMessage();
            json.addProperty(
                    "procedure",
                    message.hasProcedureCall() ? message.getProcedureCall().getName() : null);
            return json;
        }

        private List<@Nullable Object> formatRow(Timer timer) {
            QueueMessage message = timer.getMessage();
            return Arrays.<@Nullable Object>asList(
                    encoding.formatKey(timer.getKey()),
                    formatDueTime(timer),
                    timer.getIsSuspended() ? "suspended" : "pending",
                    String.join(",", listReceivers(timer)),
                    message.hasProcedureCall()
                            ? "call " + message.getProcedureCall().getName()
                            : "write");
        }

        private List<String> listReceivers(Timer timer) {
            List<String> receiverGroupIds = timer.getMessage().getReceiverGroupIdsList();
            return receiverGroupIds.isEmpty() ? List.of(groupId) : receiverGroupIds;
        }

        private static String formatDueTime(Timer timer) {
            return Instant.ofEpochMilli(timer.getDueMillis()).toString();
        }
    }
}

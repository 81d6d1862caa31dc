package io.kopra.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.ShardRange;
import io.kopra.api.proto.Step;
import io.kopra.backup.task.GroupRestorer;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.fault.FaultInjector;
import io.kopra.testkit.simulation.workload.SimulatedClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Accounts transfer amounts by queued messages while faults strike, and while an operator takes a backup and restores it
 * twice. The balances must sum to 0 at the end. Amounts are random, so that two errors do not cancel.
 */
final class BackupSimulation {
    /** A step that the operator omits. */
    enum Variant {
        CORRECT,
        READS_CURRENT_ROWS,
        IGNORES_RECEIVER_MARKS,
        DROPS_MESSAGES_IN_FLIGHT,
        KEEPS_QUEUES,
        KEEPS_LATER_GROUPS,
        DROPS_TIMERS
    }

    private static final Key BALANCE_KEY = Key.fromText("balance");
    private static final int ACCOUNT_COUNT = 12;
    private static final int TRANSFER_COUNT = 500;
    private static final int FAULT_PHASE_LEASES = 20;
    private static final int MAX_ATTEMPTS = 300;

    private final Variant variant;
    private final SeededRandom random;
    private final SeededRandom timerRandom;
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final long leaseNanos;
    private final int siteCount;
    private BackupState observedState = BackupState.getDefaultInstance();
    private RequestError lastError = RequestError.getDefaultInstance();
    private long lastId;
    private int openAccountCount = 3;

    BackupSimulation(long seed, Variant variant) {
        this.variant = variant;
        random = new SeededRandom(seed);
        timerRandom = new SeededRandom(-seed);
        Testbed testbed = Testbed.createTestbed(ClusterSettings.drawSettings(random.splitRandom()), random);
        listAccounts().forEach(groupId -> testbed.checker().allowUnmodeledWrites(groupId, KeyRanges.ALL_KEYS));
        cluster = testbed.cluster();
        client = testbed.client();
        leaseNanos = cluster.getSettings().getLeaseNanos();
        siteCount = cluster.getSettings().topology().getSiteCount();
    }

    long computeFinalSum() {
        cluster.startNodes();
        long durationNanos = FAULT_PHASE_LEASES * leaseNanos;
        long endNanos = cluster.getScheduler().getNowNanos() + durationNanos;
        FaultInjector faults = new FaultInjector(cluster, random.splitRandom());
        faults.scheduleFaults(durationNanos);
        cluster.getScheduler().scheduleAfter(durationNanos, faults::endFaults);
        for (int count = 0; count < TRANSFER_COUNT; count++) {
            cluster.getScheduler().scheduleAfter(random.nextLong(durationNanos), this::startTransfer);
        }
        for (int count = openAccountCount; count < ACCOUNT_COUNT; count++) {
            cluster.getScheduler().scheduleAfter(random.nextLong(durationNanos / 3), () -> openAccountCount++);
        }

        cluster.getScheduler().runFor(random.nextLong(durationNanos / 3));
        withholdMapsFromOneMachine();
        Map<String, GroupChunk> backup = createBackup();
        restoreBackup(backup, /* isInterrupted= */ random.nextBoolean());
        pauseOperator();
        restoreBackup(backup, /* isInterrupted= */ false);

        cluster.getScheduler()
                .runFor(Math.max(0, endNanos - cluster.getScheduler().getNowNanos()) + 4 * leaseNanos);
        return repeatUntilPresent(this::readSumIfIdle);
    }

    /** That machine goes on leading its groups without the backup's epoch, while other senders have it. */
    private void withholdMapsFromOneMachine() {
        Machine machine = random.drawElement(cluster.getMachines());
        Runnable removeRule = cluster.getNetwork().addRule(transmission -> {
            if (transmission.getReceiver().equals(machine)
                    && transmission.getFrame().hasShardMap()) {
                transmission.dropFrame();
            }
        });
        cluster.getScheduler().scheduleAfter(random.nextLong(3 * leaseNanos), removeRule);
    }

    /** A third of the transfers pass through another account's handler. A quarter of the steps wait in a timer. */
    private void startTransfer() {
        long amount = random.nextLong(1, 1L << 40);
        ConditionalWrite credit =
                new ConditionalWriteBuilder().addLong(BALANCE_KEY, amount).build();
        if (random.nextInt(3) == 0) {
            credit = ConditionalWrite.newBuilder().addSteps(createSend(credit)).build();
        }
        ConditionalWrite.Builder debit = new ConditionalWriteBuilder()
                .addLong(BALANCE_KEY, -amount).build().toBuilder().addSteps(createSend(credit));
        Request request = Request.newBuilder()
                .setGroupId(drawAccount())
                .setCommit(client.createCommit(++lastId).setConditionalWrite(debit))
                .build();
        client.executeRequest(random.nextInt(siteCount), request, leaseNanos, _ -> {});
    }

    private Step.Builder createSend(ConditionalWrite write) {
        QueueMessage message = QueueMessage.newBuilder()
                .addReceiverGroupIds(drawAccount())
                .setConditionalWrite(write)
                .build();
        if (timerRandom.nextInt(4) != 0) {
            return Step.newBuilder().setEnqueue(message);
        }
        Instant dueTime = Instant.ofEpochMilli(SimulatedClock.computeTrueWallMillis(cluster.getScheduler()))
                .plusNanos(timerRandom.nextLong(5 * leaseNanos));
        return Step.newBuilder()
                .setTimerChange(
                        TimerChanges.createSchedule(Key.fromElements(timerRandom.nextLong()), dueTime, message));
    }

    private String drawAccount() {
        return "account" + random.nextInt(openAccountCount);
    }

    private static List<String> listAccounts() {
        return IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> "account" + index)
                .toList();
    }

    private Map<String, GroupChunk> createBackup() {
        long runId = ++lastId;
        long cutEpoch = submitChange(BackupChange.Kind.START_CUT, runId).getCutEpoch();
        Map<String, GroupChunk> backup = new TreeMap<>();
        for (int shard = 0; shard < cluster.getSettings().topology().shardCount(); shard++) {
            int listedShard = shard;
            for (String groupId : repeatUntilPresent(() -> listShardAtMajority(listedShard, cutEpoch))) {
                pauseOperator();
                GroupChunk chunk = exportGroup(groupId, variant == Variant.READS_CURRENT_ROWS ? 0 : cutEpoch);
                if (chunk.getFullSites() != 0) {
                    backup.put(groupId, chunk);
                }
            }
        }
        submitChange(BackupChange.Kind.END_CUT, runId);
        return backup;
    }

    private Optional<Set<String>> listShardAtMajority(int shard, long cutEpoch) {
        ShardMap shardMap = cluster.getMembership().getLatestMap();
        ListGroupsRequest request = ListGroupsRequest.newBuilder()
                .setShards(ShardRange.newBuilder()
                        .setFirstShard(shard)
                        .setEndShard(shard + 1)
                        .setMinShardMapVersion(cutEpoch))
                .setOmitsChangesSinceMap(true)
                .build();
        List<ListGroupsResponse> pages = new ArrayList<>();
        for (int memberId : shardMap.getShards(shard).getMemberIdsList()) {
            cluster.getMachine(ShardRecords.findMemberById(shardMap, memberId)).runOnNode(node -> {
                try {
                    node.listGroups(request, page -> {
                        if (page.getNextPageToken().isEmpty()) {
                            pages.add(page);
                        }
                    });
                } catch (KopraException _) {
                    // This voter does not count.
                }
            });
        }
        if (!cluster.getScheduler().runUntil(() -> pages.size() > siteCount / 2, leaseNanos / 2)) {
            return Optional.empty();
        }
        return Optional.of(pages.stream()
                .flatMap(page -> page.getGroupsList().stream())
                .map(ListedGroup::getGroupId)
                .filter(listAccounts()::contains)
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    private void restoreBackup(Map<String, GroupChunk> backup, boolean isInterrupted) {
        long runId = ++lastId;
        long generation = submitChange(BackupChange.Kind.START_RESTORE, runId).getGeneration();
        RestoreChunk template = RestoreChunk.newBuilder()
                .setRestoreId(runId)
                .setGeneration(variant == Variant.KEEPS_QUEUES ? 0 : generation)
                .setIsClusterRestore(true)
                .build();
        for (String groupId : random.drawElements(listAccounts(), isInterrupted ? ACCOUNT_COUNT / 2 : ACCOUNT_COUNT)) {
            if (variant == Variant.KEEPS_LATER_GROUPS && !backup.containsKey(groupId)) {
                continue;
            }
            Map<String, List<DeliveryMark>> receiverMarks = new TreeMap<>();
            backup.forEach((receiverId, receiver) -> receiver.getMarksList().stream()
                    .filter(mark -> mark.getGroupId().equals(groupId) && variant != Variant.IGNORES_RECEIVER_MARKS)
                    .forEach(mark -> receiverMarks
                            .computeIfAbsent(receiverId, _ -> new ArrayList<>())
                            .add(mark)));
            RestoreChunk.Builder contents = GroupRestorer.createRequest(
                    template, backup.getOrDefault(groupId, GroupChunk.getDefaultInstance()), receiverMarks);
            if (variant == Variant.DROPS_MESSAGES_IN_FLIGHT) {
                contents.clearMessages();
            }
            if (variant == Variant.DROPS_TIMERS) {
                // A node refuses a restore without the timers that its stored_state has.
                contents.clearTimerRows()
                        .setStoredState(
                                StoredMessages.parseMessage(GroupState.parser(), contents.getStoredState()).toBuilder()
                                        .clearTimers()
                                        .build()
                                        .toByteString());
            }
            // Two chunks let transfers arrive between the replacement of the queues and that of the rows.
            commitChunk(groupId, contents);
            commitChunk(
                    groupId,
                    template.toBuilder()
                            .setStoredState(contents.getStoredState())
                            .setChunkIndex(1)
                            .setIsLast(true));
        }
        if (!isInterrupted) {
            submitChange(BackupChange.Kind.FINISH_RESTORE, runId);
        }
    }

    private void commitChunk(String groupId, RestoreChunk.Builder chunk) {
        executeRequest(() -> Request.newBuilder()
                .setGroupId(groupId)
                .setCommit(client.createCommit(++lastId).setRestoreChunk(chunk)));
    }

    /** Two equal reads of all groups with empty outboxes and no pending timer show a moment with no message in flight. */
    private Optional<Long> readSumIfIdle() {
        Supplier<List<GroupChunk>> exportAll = () ->
                listAccounts().stream().map(groupId -> exportGroup(groupId, 0)).toList();
        List<GroupChunk> chunks = exportAll.get();
        if (chunks.stream().anyMatch(chunk -> chunk.getHasOutboxMessages() || hasPendingTimer(chunk))
                || !chunks.equals(exportAll.get())) {
            return Optional.empty();
        }
        return Optional.of(chunks.stream()
                .flatMap(chunk -> chunk.getRowsList().stream())
                .mapToLong(row -> Counters.decodeCounter(row.getValue()))
                .sum());
    }

    private static boolean hasPendingTimer(GroupChunk chunk) {
        return StoredMessages.parseMessage(GroupState.parser(), chunk.getStoredState())
                        .getTimers()
                        .getNextDueMillis()
                != 0;
    }

    private GroupChunk exportGroup(String groupId, long cutEpoch) {
        Query.Builder query =
                Query.newBuilder().setExportGroup(ExportGroup.newBuilder().setCutEpoch(cutEpoch));
        Response response = executeRequest(() -> Request.newBuilder()
                .setGroupId(groupId)
                .setRead(ReadRequest.newBuilder().addQueries(query)));
        GroupChunk chunk = StoredMessages.parseMessage(
                GroupChunk.parser(), response.getResults(0).getValue());
        assertThat(chunk.getNextPageToken()).isEmpty();
        return chunk;
    }

    private Response executeRequest(Supplier<Request.Builder> createRequest) {
        return repeatUntilPresent(() -> {
            List<Response> responses = new ArrayList<>();
            client.executeRequest(random.nextInt(siteCount), createRequest.get().build(), leaseNanos, responses::add);
            cluster.getScheduler().runUntil(() -> !responses.isEmpty(), 2 * leaseNanos);
            responses.forEach(response -> lastError = response.getError());
            return responses.stream().filter(response -> !response.hasError()).findAny();
        });
    }

    private BackupState submitChange(BackupChange.Kind kind, long runId) {
        MembershipChange change = MembershipChange.newBuilder()
                .setBackup(
                        BackupChange.newBuilder().setKind(kind).setRunId(runId).setObservedState(observedState))
                .build();
        observedState = repeatUntilPresent(() -> {
            List<Optional<BackupState>> results = new ArrayList<>();
            random.drawElement(cluster.getMachines()).runOnNode(node -> {
                try {
                    node.changeMembership(
                            change,
                            error -> results.add(
                                    error == null
                                            ? Optional.of(node.getShardMap().getBackup())
                                            : Optional.empty()));
                } catch (KopraException _) {
                    results.add(Optional.empty());
                }
            });
            cluster.getScheduler().runUntil(() -> !results.isEmpty(), 2 * leaseNanos);
            return results.stream().flatMap(Optional::stream).findAny();
        });
        return observedState;
    }

    private <T> T repeatUntilPresent(Supplier<Optional<T>> attempt) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS; attemptCount++) {
            Optional<T> result = attempt.get();
            if (result.isPresent()) {
                return result.get();
            }
            cluster.getScheduler().runFor(leaseNanos / 4);
            if (attemptCount == MAX_ATTEMPTS / 2) {
                // The faults have ended. A disk that was lost during a move may still be rebuilding.
                new MembershipChecker(cluster).awaitSettledMap();
            }
        }
        List<String> waitingReasons = cluster.getMachines().stream()
                .map(machine -> machine + ": "
                        + (machine.getStatus() == null
                                ? "down"
                                : machine.getStatus().getWaitingReason()))
                .toList();
        throw new Violation(
                "backup progress",
                "A step of the operator failed %d times. Last error: %s. Nodes: %s"
                        .formatted(MAX_ATTEMPTS, lastError.getMessage(), waitingReasons));
    }

    private void pauseOperator() {
        cluster.getScheduler().runFor(random.drawLogUniform(1_000, leaseNanos));
    }
}

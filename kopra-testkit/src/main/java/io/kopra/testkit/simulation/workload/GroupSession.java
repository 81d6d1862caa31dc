package io.kopra.testkit.simulation.workload;

import io.kopra.api.HistoryIds;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.ResolveDeadLetter;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.WatchRequest;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The operations that applications perform on one group. Each method starts one, from a client in {@code site}. */
final class GroupSession {
    private static final int MAX_OPTIMISTIC_ATTEMPTS = 4;

    /** Makes the first byte of a transaction id 0xFF, so that the group remembers it forever. */
    private static final long NAMED_ID_TIME = -1;

    private final String groupId;
    private final ClusterSettings settings;
    private final Workload workload;
    private final SimulatedClient client;
    private final SeededRandom random;

    /** By position, the history ids that responses have named. */
    private final NavigableMap<Long, Long> historyIds = new TreeMap<>(Map.of(0L, HistoryIds.NONE));

    private long knownPosition;
    private long knownCount;

    GroupSession(
            String groupId, ClusterSettings settings, Workload workload, SimulatedClient client, SeededRandom random) {
        this.groupId = groupId;
        this.settings = settings;
        this.workload = workload;
        this.client = client;
        this.random = random;
    }

    void readCurrent(int site) {
        sendRead(site, drawRead(Consistency.CURRENT), _ -> {});
    }

    void readSnapshot(int site) {
        sendRead(site, drawRead(Consistency.SNAPSHOT), _ -> {});
    }

    void readAtKnownPosition(int site) {
        sendRead(
                site,
                drawRead(random.nextBoolean() ? Consistency.AT_LEAST : Consistency.EXACT)
                        .setPosition(knownPosition)
                        .setHistoryId(historyIds.lastEntry().getValue()),
                _ -> {});
    }

    void readPinned(int site) {
        sendRead(
                site,
                drawRead(Consistency.CURRENT).setCreatesPin(true),
                response -> continuePinnedRead(site, response.getPinId()));
    }

    void watchChanges(int site) {
        Map.Entry<Long, Long> start =
                Objects.requireNonNull(historyIds.ceilingEntry(knownPosition - random.drawLogUniform(1, 30) + 1));
        continueWatch(site, start.getKey(), start.getValue());
    }

    void commitOptimistically(int site) {
        attemptOptimisticCommit(site, random.nextBoolean(), 0, MAX_OPTIMISTIC_ATTEMPTS);
    }

    void callProcedure(int site) {
        Action action = workload.drawAction(knownCount, true);
        sendCommit(site, createCommit(action.id()).setProcedureCall(action.encodeProcedureCall()), _ -> {});
    }

    void writeConditionally(int site) {
        if (random.drawChance(0.2)) {
            // A write without steps appends a hidden entry.
            sendCommit(
                    site,
                    createCommit(workload.allocateId()).setConditionalWrite(ConditionalWrite.getDefaultInstance()),
                    _ -> {});
        }
        Action action = workload.drawAction(knownCount, true);
        sendCommit(site, createCommit(action.id()).setConditionalWrite(action.encodeConditionalWrite()), _ -> {});
    }

    void setPlacement(int site) {
        ClusterSettings.Topology topology = settings.topology();
        List<String> siteNames = topology.listSites().stream()
                .filter(candidate -> !topology.isWitnessOnly(candidate))
                .map(ClusterSettings.Topology::formatSiteName)
                .toList();
        List<String> fullSites =
                random.drawElements(siteNames, random.nextInt(topology.getMajority(), siteNames.size() + 1));
        SetPlacement.Builder placement = SetPlacement.newBuilder()
                .setHomeSite(fullSites.getFirst())
                .addAllFullSites(random.drawChance(0.2) ? List.of() : fullSites);
        sendCommit(site, createCommit(workload.allocateId()).setSetPlacement(placement), _ -> {});
    }

    void deleteGroup(int site) {
        sendCommit(site, createCommit(workload.allocateId()).setDeleteGroup(DeleteGroup.getDefaultInstance()), _ -> {});
    }

    void resolveDeadLetter(int site) {
        ReadRequest.Builder request = Ledger.createRead(Consistency.SNAPSHOT)
                .addQueries(
                        Query.newBuilder().setScanDeadLetters(Scan.newBuilder().setLimit(4)));
        sendRead(site, request, response -> {
            List<Row> deadLetters = response.getResultsList().getLast().getRowsList();
            if (!deadLetters.isEmpty()) {
                ResolveDeadLetter.Builder resolution = ResolveDeadLetter.newBuilder()
                        .setDeadLetterId(random.drawElement(deadLetters).getKey())
                        .setIsDiscarded(random.drawChance(0.3));
                sendCommit(site, createCommit(workload.allocateId()).setResolveDeadLetter(resolution), _ -> {});
            }
        });
    }

    private void attemptOptimisticCommit(int site, boolean requestsTurn, long turnId, int attemptCount) {
        sendRead(site, Ledger.createRead(Consistency.CURRENT), readResponse -> {
            Action action = workload.drawAction(knownCount, false);
            CommitRequest.Builder request = createCommit(action.id())
                    .setWrites(action.encodeWrites(Ledger.decodeCount(readResponse) + 1))
                    .setBasePosition(readResponse.getPosition())
                    .setHistoryId(readResponse.getHistoryId())
                    .setRequestsTurn(requestsTurn)
                    .setTurnId(turnId);
            sendCommit(site, request, response -> {
                if (response.getError().getCode() == ErrorCode.STALE_POSITION && attemptCount > 1) {
                    attemptOptimisticCommit(
                            site, requestsTurn, response.getError().getTurnId(), attemptCount - 1);
                }
            });
        });
    }

    /** The group has reached {@code position} again after a loss, so only {@code historyId} makes these requests stale. */
    private void useEarlierHistoryId(long position, long historyId) {
        Action action = workload.drawAction(knownCount, false);
        switch (random.nextInt(3)) {
            case 0 ->
                sendRead(
                        drawSite(),
                        drawRead(Consistency.EXACT).setPosition(position).setHistoryId(historyId),
                        _ -> {});
            case 1 -> continueWatch(drawSite(), position, historyId);
            default ->
                sendCommit(
                        drawSite(),
                        createCommit(action.id())
                                .setProcedureCall(action.encodeProcedureCall())
                                .setBasePosition(position)
                                .setHistoryId(historyId),
                        _ -> {});
        }
    }

    private void continuePinnedRead(int site, long pinId) {
        workload.scheduleFollowUp(() -> {
            boolean isLast = random.drawChance(0.4);
            sendRead(site, drawRead(Consistency.PINNED).setPinId(pinId).setReleasesPin(isLast), _ -> {
                if (!isLast) {
                    continuePinnedRead(site, pinId);
                }
            });
        });
    }

    private void continueWatch(int site, long afterPosition, long historyId) {
        execute(
                site,
                Request.newBuilder()
                        .setWatch(WatchRequest.newBuilder()
                                .setAfterPosition(afterPosition)
                                .setHistoryId(historyId)),
                response -> {
                    if (!response.hasError() && random.drawChance(0.7)) {
                        continueWatch(
                                random.drawChance(0.2) ? drawSite() : site,
                                response.getPosition(),
                                response.getHistoryId());
                    }
                });
    }

    private ReadRequest.Builder drawRead(Consistency consistency) {
        ReadRequest.Builder read = Ledger.createRead(consistency);
        if (random.drawChance(0.2)) {
            KeyRange range = random.drawChance(0.3) ? KeyRanges.ALL_KEYS : Ledger.SCRATCH_PREFIX.getPrefixRange();
            read.addQueriesBuilder()
                    .getScanBuilder()
                    .setRange(range)
                    .setIsReverse(random.nextBoolean())
                    .setLimit((int) random.drawLogUniform(1, 100));
        }
        if (workload.usesTimers() && random.drawChance(0.1)) {
            read.addQueries(Query.newBuilder()
                            .setGetTimer(workload.drawTimerKey().bytes()))
                    .addQueries(Query.newBuilder().setScanTimers(Scan.getDefaultInstance()));
        }
        return read;
    }

    private CommitRequest.Builder createCommit(long id) {
        CommitRequest.Builder commit = client.createCommit(id);
        return random.drawChance(0.03)
                ? commit.setTransactionId(
                        ActionRegistry.encodeTransactionId(NAMED_ID_TIME, id).bytes())
                : commit;
    }

    private void sendRead(int site, ReadRequest.Builder read, Consumer<Response> onSuccess) {
        execute(site, Request.newBuilder().setRead(read), response -> {
            if (!response.hasError()) {
                knownCount = Ledger.decodeCount(response);
                onSuccess.accept(response);
            }
        });
    }

    /** A read at another site right after a commit is the most likely one to be stale. */
    private void sendCommit(int site, CommitRequest.Builder commit, Consumer<Response> onResponse) {
        execute(site, Request.newBuilder().setCommit(commit), response -> {
            if (!response.hasError() && random.drawChance(0.3)) {
                readCurrent(drawSite());
            }
            onResponse.accept(response);
        });
    }

    private void execute(int site, Request.Builder request, Consumer<Response> onResponse) {
        long timeoutNanos = random.drawLogUniform(settings.getLeaseNanos() / 4, 8 * settings.getLeaseNanos());
        client.executeRequest(site, request.setGroupId(groupId).build(), timeoutNanos, response -> {
            if (!response.hasError()) {
                knownPosition = Math.max(knownPosition, response.getPosition());
                Long earlierId = historyIds.put(response.getPosition(), response.getHistoryId());
                if (earlierId != null && earlierId != response.getHistoryId()) {
                    useEarlierHistoryId(response.getPosition(), earlierId);
                }
            }
            onResponse.accept(response);
        });
    }

    private int drawSite() {
        return random.nextInt(settings.topology().getSiteCount());
    }
}

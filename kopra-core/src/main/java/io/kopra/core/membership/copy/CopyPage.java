package io.kopra.core.membership.copy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.Member;
import io.kopra.core.cluster.Topology;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.fork.ForkResolver;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.membership.startup.LostRowsPolicy;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.ChosenState;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HeaderPage;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.HeapTails;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups in one key range of a shard: compares this node's replicas with the sources' headers. */
final class CopyPage {
    /**
     * One source's page. Only a voter's headers show what its site holds; a former voter's do not.
     *
     * @param isRetained the source is a retained former voter, which a resync uses only for rows that no voter has
     */
    record Listing(Member source, boolean isVoter, boolean isRetained, HeaderPage page) {}

    /** The groups to pull from one source. */
    record Pull(Member source, List<PulledGroup> groups) {}

    private static final class Group {
        /** In the order of the listings. A source that lacks the group has the default header. */
        final GroupHeader[] headers;
        /** By index, the headers of retained sources. They are not in {@code headers} unless the group's rows are lost. */
        final Map<Integer, GroupHeader> retainedHeaders = new HashMap<>();

        @Nullable
        Replica replica;

        /** This listing is the last one that is searched for the group's rows. */
        boolean isFallback;
        /** No source has rows at a position that was already stable, so none ever will. */
        boolean isLost;

        /** The replica keeps its rows and its log, because a repeated resync or a recovery decides on them. */
        boolean isPostponed;

        boolean isForked;

        /** The position of this node's rows before any pull, or 0. Pulled rows may be later than every listed header. */
        long loadedRowsPosition;

        /** The index of the source of the latest pull. */
        int pulledIndex = NO_SOURCE;

        Group(int listingCount) {
            headers = new GroupHeader[listingCount];
            Arrays.fill(headers, GroupHeader.getDefaultInstance());
        }

        Replica getReplica() {
            return Objects.requireNonNull(replica);
        }

        /**
         * Keeps only the promises of the sources whose history conflicts with this replica's, or with that of a source of higher
         * priority. The copy is then of one side of a fork, which the voters end among themselves.
         */
        void ignoreOtherHistories() {
            HistoryPoint ownPoint = getReplica().createHistoryPoint();
            List<HistoryPoint> points =
                    Arrays.stream(headers).map(HistoryPoints::createPoint).toList();
            HistoryPoint keptPoint = points.stream()
                    .filter(point -> point.getPosition() > 0 && !HistoryPoints.areInConflict(point, ownPoint))
                    .max(HistoryPoints.PRIORITY_ORDER)
                    .orElse(ownPoint);
            for (int index = 0; index < headers.length; index++) {
                if (HistoryPoints.areInConflict(points.get(index), ownPoint)
                        || HistoryPoints.areInConflict(points.get(index), keptPoint)) {
                    ignoreSource(index);
                }
            }
        }

        /** Returns the header of the highest priority, if it has rows and would reject this replica. */
        @Nullable
        GroupHeader findForkWinner() {
            HistoryPoint ownPoint = getReplica().createHistoryPoint();
            GroupHeader winner = null;
            HistoryPoint winnerPoint = ownPoint;
            for (GroupHeader header : headers) {
                HistoryPoint point = HistoryPoints.createPoint(header);
                if (point.getHasRows()
                        && point.getPosition() > 0
                        && HistoryPoints.PRIORITY_ORDER.compare(point, winnerPoint) > 0) {
                    winner = header;
                    winnerPoint = point;
                }
            }
            return HistoryPoints.areInConflict(winnerPoint, ownPoint) ? winner : null;
        }

        boolean hasListedTail() {
            return findSource(header -> header.getLastPosition() > header.getCommitPosition()) != NO_SOURCE;
        }

        void ignoreSource(int index) {
            isForked = true;
            headers[index] = GroupHeader.newBuilder()
                    .setPromisedBallot(ReplicaCodec.getPromisedBallot(headers[index]))
                    .build();
        }

        long getStablePosition() {
            long position = getReplica().getStablePosition();
            for (GroupHeader header : headers) {
                position = Math.max(position, header.getStablePosition());
            }
            return position;
        }

        GroupState findLatestState() {
            long commitPosition = getReplica().getCommitPosition();
            GroupState state = getReplica().getState();
            for (GroupHeader header : headers) {
                if (header.getCommitPosition() > commitPosition) {
                    commitPosition = header.getCommitPosition();
                    state = header.getState();
                }
            }
            return state;
        }

        int findRows(long minPosition) {
            return findSource(header -> !header.getLacksRows() && header.getCommitPosition() >= minPosition);
        }

        int findLatestRows(long minPosition) {
            return findRows(Math.max(minPosition, getLatestRowsPosition()));
        }

        long getListedPosition() {
            return Arrays.stream(headers)
                    .mapToLong(GroupHeader::getLastPosition)
                    .reduce(0, Math::max);
        }

        Stream<GroupHeader> streamHeadersWithOwn() {
            return Stream.concat(Arrays.stream(headers), Stream.of(ReplicaCodec.createHeader(getReplica(), 0)));
        }

        long getLatestRowsPosition() {
            return Arrays.stream(headers)
                    .filter(header -> !header.getLacksRows())
                    .mapToLong(GroupHeader::getCommitPosition)
                    .reduce(0, Math::max);
        }

        /**
         * Returns the latest state that a source or this node has committed inside the tail of source {@code index}, with
         * entries after it. Without rows, a state is that of the commit position only if its entry is retained.
         */
        Optional<ChosenState> findChosenState(int index) {
            return streamHeadersWithOwn()
                    .filter(header -> header.getCommitPosition() > headers[index].getCommitPosition()
                            && header.getCommitPosition() < headers[index].getLastPosition()
                            && (!header.getLacksRows() || header.getStablePosition() < header.getCommitPosition()))
                    .max(Comparator.comparingLong(GroupHeader::getCommitPosition))
                    .map(header -> ChosenState.newBuilder()
                            .setPosition(header.getCommitPosition())
                            .setState(header.getState())
                            .setPromisedBallot(ReplicaCodec.getPromisedBallot(header))
                            .build());
        }

        /** Returns the index of the first header that matches {@code filter}, or {@link #NO_SOURCE}. */
        int findSource(Predicate<GroupHeader> filter) {
            for (int index = 0; index < headers.length; index++) {
                if (filter.test(headers[index])) {
                    return index;
                }
            }
            return NO_SOURCE;
        }
    }

    private static final int NO_SOURCE = -1;
    private static final int MIN_TAILS_PER_SLICE = 4;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ReplicaSaver saver;
    private final List<Listing> listings;
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final Map<String, Long> earlierStablePositions;
    private final int shard;
    private ByteString nextKey;

    private boolean isReleased;
    private boolean isResync;
    private boolean hasAllSources;
    private boolean hasAllGroups;
    private boolean keepsLastRows;
    private boolean mayAwaitRowSites;
    private boolean defersRows;
    /** Present in the pass of a learner. */
    private @Nullable ListingCursors passCursors;

    private LostRowsPolicy lostRowsPolicy = LostRowsPolicy.WAIT;

    /**
     * @param listings preferred source first
     * @param earlierStablePositions for each group whose rows this page may give up. Sources list at different
     *     times, so only a position that was stable before all of these listings shows that a group's rows are lost.
     */
    CopyPage(CopyContext context, int shard, List<Listing> listings, Map<String, Long> earlierStablePositions) {
        runtime = context.runtime();
        topology = context.topology();
        localVoter = context.localVoter();
        batches = context.batches();
        replicas = context.replicas();
        replicaLog = context.replicaLog();
        saver = context.saver();
        this.listings = listings;
        this.earlierStablePositions = earlierStablePositions;
        this.shard = shard;
        Comparator<ByteString> keyOrder = ByteString.unsignedLexicographicalComparator();
        nextKey = listings.stream()
                .map(listing -> listing.page().getNextKey())
                .filter(key -> !key.isEmpty())
                .min(keyOrder)
                .orElse(ByteString.EMPTY);
        for (int index = 0; index < listings.size(); index++) {
            for (ListedHeader listed : listings.get(index).page().getHeadersList()) {
                String groupId = listed.getGroupId();
                if (nextKey.isEmpty() || keyOrder.compare(StoreKeys.createGroupKey(shard, groupId), nextKey) < 0) {
                    Group group = groups.computeIfAbsent(groupId, _ -> new Group(listings.size()));
                    if (listings.get(index).isRetained()) {
                        group.retainedHeaders.put(index, listed.getHeader());
                    } else {
                        group.headers[index] = listed.getHeader();
                    }
                }
            }
        }
        groups.forEach((groupId, group) -> {
            group.isLost = lacksStableRows(groupId, group);
            // A join must not finish without rows that exist: it releases the former voter, which may have the last
            // copy.
            group.isFallback = group.isLost;
        });
    }

    private boolean lacksStableRows(String groupId, Group group) {
        Long stablePosition = earlierStablePositions.get(groupId);
        return stablePosition != null && group.findRows(stablePosition) == NO_SOURCE;
    }

    static boolean isLogHigher(GroupHeader header, LogId logEnd) {
        LogId listedEnd = Ballots.createMark(header.getAcceptedBallot(), header.getLastPosition());
        return !Ballots.selectHigherMark(logEnd, listedEnd).equals(logEnd);
    }

    /**
     * Makes this a page of a resync. A group finishes without rows if no listing has them, and gets them by an ordinary snapshot:
     * sources that resync at the same time make no progress, so a later listing would be no better. That never applies to a
     * replica that {@link #mayHaveLastRows}.
     *
     * @param hasAllSources every source that the resync waits for has listed the page
     * @param hasAllGroups no source has omitted its unchanged groups
     */
    void startResync(LostRowsPolicy policy, boolean hasAllSources, boolean hasAllGroups) {
        this.hasAllGroups = hasAllGroups;
        isResync = true;
        lostRowsPolicy = policy;
        this.hasAllSources = hasAllSources;
        groups.values().forEach(group -> group.isFallback = true);
    }

    /** Lets this resync apply its {@link LostRowsPolicy} to a group of which no replica has stable rows. */
    void keepLastRows(boolean mayAwaitRowSites) {
        keepsLastRows = true;
        this.mayAwaitRowSites = mayAwaitRowSites;
    }

    /** Copies only the logs, and leaves the rows to a backfill. */
    void deferRows() {
        defersRows = true;
    }

    /** Makes this a page of a learner's pass, which records in {@code cursors} what the cutover must list again. */
    void startPass(ListingCursors cursors) {
        passCursors = cursors;
        groups.remove(ShardRecords.SYSTEM_GROUP_ID);
    }

    boolean awaitsLostRows() {
        return isResync
                && lostRowsPolicy == LostRowsPolicy.WAIT
                && groups.values().stream().anyMatch(group -> group.isLost && lacksRows(group));
    }

    /** Returns whether the node must repeat its resync before it serves a group of this page. */
    boolean needsRepeatedResync() {
        return keepsLastRows && groups.values().stream().anyMatch(group -> group.isPostponed);
    }

    /** Returns the first key after this page, or an empty key if it is the shard's last. */
    ByteString getNextKey() {
        return nextKey;
    }

    /** Loads and pins the replicas, and runs {@code onLoaded} unless the page has been released by then. */
    void loadReplicas(Runnable onLoaded) {
        loadReplicas(List.copyOf(groups.keySet()), onLoaded);
    }

    /**
     * Like {@link #loadReplicas(Runnable)}, but ends the page once its large tails have {@code maxTailBytes}. Pinned tails cannot be
     * evicted, so further loads would wait for them.
     */
    void loadLeadingReplicas(long maxTailBytes, Runnable onLoaded) {
        List<String> groupIds = groups.keySet().stream()
                .sorted(Comparator.comparing(
                        groupId -> StoreKeys.createGroupKey(shard, groupId),
                        ByteString.unsignedLexicographicalComparator()))
                .toList();
        loadSlice(groupIds, MIN_TAILS_PER_SLICE, maxTailBytes, onLoaded);
    }

    /** The size of a tail is unknown until it is loaded, so the slices grow only while none is large. */
    private void loadSlice(List<String> groupIds, int maxTailCount, long freeTailBytes, Runnable onLoaded) {
        int endIndex = 0;
        for (int tailCount = 0; endIndex < groupIds.size() && tailCount < maxTailCount; endIndex++) {
            tailCount +=
                    Objects.requireNonNull(groups.get(groupIds.get(endIndex))).hasListedTail() ? 1 : 0;
        }
        List<String> sliceIds = groupIds.subList(0, endIndex);
        List<String> laterIds = groupIds.subList(endIndex, groupIds.size());
        loadReplicas(sliceIds, () -> {
            long tailBytes = sliceIds.stream()
                    .mapToLong(groupId -> HeapTails.getLargeTailBytes(getReplica(groupId)))
                    .sum();
            if (laterIds.isEmpty()) {
                onLoaded.run();
            } else if (tailBytes < freeTailBytes) {
                loadSlice(
                        laterIds,
                        tailBytes == 0 ? 2 * maxTailCount : MIN_TAILS_PER_SLICE,
                        freeTailBytes - tailBytes,
                        onLoaded);
            } else {
                nextKey = StoreKeys.createGroupKey(shard, laterIds.getFirst());
                laterIds.forEach(groups::remove);
                onLoaded.run();
            }
        });
    }

    private void loadReplicas(List<String> groupIds, Runnable onLoaded) {
        replicas.withReplicas(groupIds, loaded -> {
            if (isReleased) {
                return;
            }
            ArrayDeque<Group> pendingGroups = new ArrayDeque<>();
            for (Replica replica : loaded) {
                Group group = Objects.requireNonNull(groups.get(replica.getGroupId()));
                replica.addPin();
                group.replica = replica;
                pendingGroups.add(group);
            }
            compareGroups(pendingGroups, onLoaded);
        });
    }

    /** Compares one group at a time, since a replica may first have to be saved. */
    private void compareGroups(ArrayDeque<Group> pendingGroups, Runnable onCompared) {
        while (!isReleased && !pendingGroups.isEmpty()) {
            Group group = pendingGroups.remove();
            Runnable discarder = tryCompareGroup(group);
            if (discarder != null) {
                saver.saveReleasedReplica(group.getReplica(), isSaved -> {
                    if (!isSaved) {
                        pendingGroups.add(group);
                    } else if (!isReleased) {
                        discarder.run();
                    }
                    long delayNanos = isSaved ? 0 : runtime.intervals().getTickNanos();
                    runtime.timers().scheduleAfter(delayNanos, () -> compareGroups(pendingGroups, onCompared));
                });
                return;
            }
        }
        if (!isReleased) {
            onCompared.run();
        }
    }

    /** Returns null, or the action that discards the replica's commits and ends the comparison once they are saved. */
    private @Nullable Runnable tryCompareGroup(Group group) {
        GroupHeader winner = findReplacingHeader(group);
        if (winner != null) {
            return () -> {
                resetLog(group.getReplica(), winner);
                compareGroup(group);
            };
        }
        compareGroup(group);
        return hasAllGroups && hasAllSources && retainsLastEntries(group) && !runtime.isDiskFull()
                ? () -> skipToStablePosition(group)
                : null;
    }

    /**
     * Returns the header of another history for which the replica must give up its own, or null. A resync ends each listed fork
     * as the {@link ForkResolver} would, or a majority could commit on the lower side before the first rejection arrives. A learner
     * must not bring back the side that its site's voter has left, and starts again from the empty header.
     */
    private @Nullable GroupHeader findReplacingHeader(Group group) {
        if (isResync) {
            // A full disk could not finish the save, and would keep the whole node from starting.
            return runtime.isDiskFull() ? null : group.findForkWinner();
        }
        for (int index = 0; index < listings.size() && passCursors != null; index++) {
            if (listings.get(index).source().getSite() == topology.getSite()
                    && HistoryPoints.areInConflict(
                            HistoryPoints.createPoint(group.headers[index]),
                            group.getReplica().createHistoryPoint())) {
                return GroupHeader.getDefaultInstance();
            }
        }
        return null;
    }

    private void resetLog(Replica replica, GroupHeader winner) {
        Skip.Builder reset =
                Skip.newBuilder().setPosition(winner.getStablePosition()).setState(winner.getState());
        replicaLog.logRecord(replica, GroupRecord.newBuilder().setReset(reset));
        replicaLog.logMarkIfBehind(replica, Ballots.createMark(winner.getAcceptedBallot(), winner.getLastPosition()));
    }

    private void compareGroup(Group group) {
        Replica replica = group.getReplica();
        if (isResync && group.isLost) {
            commitProvenTail(group);
        }
        group.loadedRowsPosition = replica.hasRows() ? replica.getCommitPosition() : 0;
        if (group.isLost && lacksRows(group)) {
            group.retainedHeaders.forEach((index, header) -> group.headers[index] = header);
            group.isLost = lacksStableRows(replica.getGroupId(), group);
        }
        group.ignoreOtherHistories();
        if (isResync && group.isLost) {
            // The earlier stable position may be from a side of a fork that this replica has left since.
            group.isLost = group.findRows(group.getStablePosition()) == NO_SOURCE;
        }
    }

    /** Applies the tail through a state that a source has committed. A witness trims such entries, so these may be the last. */
    private void commitProvenTail(Group group) {
        Replica replica = group.getReplica();
        for (GroupHeader header : group.headers) {
            long position = header.getCommitPosition();
            if (replica.hasRows()
                    && position > replica.getCommitPosition()
                    && position <= replica.getLastPosition()
                    && !replica.hasConflictingTail()
                    && header.getState().getHistoryId() != HistoryIds.NONE
                    && replica.getStateAt(position).equals(header.getState())) {
                replicaLog.logRecord(replica, GroupRecord.newBuilder().setCommitPosition(position));
            }
        }
    }

    void releaseReplicas() {
        isReleased = true;
        for (Group group : groups.values()) {
            if (group.replica != null) {
                group.replica.removePin();
            }
        }
    }

    boolean isReleased() {
        return isReleased;
    }

    Replica getReplica(String groupId) {
        return Objects.requireNonNull(groups.get(groupId)).getReplica();
    }

    /** Returns the state that the source of the group's latest pull has listed. */
    GroupState getPulledState(String groupId) {
        Group group = Objects.requireNonNull(groups.get(groupId));
        return group.headers[group.pulledIndex].getState();
    }

    /** Called if the group's latest pull has shown a fork that the headers did not. The rows may then exist only on the other side. */
    void ignorePulledSource(String groupId) {
        Group group = Objects.requireNonNull(groups.get(groupId));
        group.ignoreSource(group.pulledIndex);
        group.isFallback = true;
    }

    /** Returns the next groups to pull, all from one source, or null if no source has anything that is missing here. */
    @Nullable
    Pull choosePull() {
        int chosenIndex = NO_SOURCE;
        List<PulledGroup> pulled = new ArrayList<>();
        for (Group group : groups.values()) {
            if (group.isPostponed || (!hasAllGroups && retainsLastEntries(group))) {
                continue;
            } else if (isLeftToBackfill(group)) {
                group.isLost = false;
            } else if (keepsLastRows && lacksRows(group) && group.findRows(group.getStablePosition()) == NO_SOURCE) {
                group.isPostponed = group.isLost && getPolicy(group) == LostRowsPolicy.POSTPONE;
                group.isFallback = group.isLost && getPolicy(group) == LostRowsPolicy.GIVE_UP && !awaitsRowSite(group);
                if (!group.isFallback) {
                    continue;
                }
                installOwnRowsIfLatest(group);
            } else if (isResync && mayHaveLastRows(group)) {
                // A silent source may have later rows. If none is silent, the shard needs a recovery, or is in one.
                group.isPostponed = hasAllSources;
                group.isFallback = false;
                continue;
            } else if (group.isLost
                    && lacksRows(group)
                    && group.findRows(group.getReplica().getCommitPosition()) == NO_SOURCE) {
                installOwnRowsIfLatest(group);
            }
            if (mustGiveUpRows(group)) {
                skipLostEntries(group);
            }
            int index = isDeferred(group) ? chooseLogSource(group) : chooseSource(group);
            if (index != NO_SOURCE && (index == chosenIndex || pulled.isEmpty())) {
                chosenIndex = index;
                group.pulledIndex = index;
                Replica replica = group.getReplica();
                PulledGroup.Builder pulledGroup = PulledGroup.newBuilder()
                        .setGroupId(replica.getGroupId())
                        .setCommitPosition(replica.getCommitPosition())
                        .setLogEnd(replica.getLogEnd())
                        // A learner may install rows before the records arrive, and a skip must drop them.
                        .setHasRows(replica.hasRows() || passCursors != null)
                        .setRequestsRows(mustHoldRows(group) && !isDeferred(group) && !replica.hasRejectedRows());
                pulledGroup.setHistoryId(replica.createHistoryPoint().getHistoryId());
                if (mustGiveUpRows(group)) {
                    pulledGroup.setLostState(recordRecovery(
                            replica.getState(), replica.getCommitPosition(), group.getLatestRowsPosition()));
                }
                if (needsReplay(group)) {
                    pulledGroup.setBasePosition(group.headers[index].getCommitPosition());
                }
                if (isRecovering(replica)) {
                    group.findChosenState(index).ifPresent(pulledGroup::setChosenState);
                }
                pulled.add(pulledGroup.build());
            }
        }
        return pulled.isEmpty() ? null : new Pull(listings.get(chosenIndex).source(), pulled);
    }

    /** Returns whether this demoted site leaves the decision to a full site that starts too, and will pull its rows. */
    private boolean awaitsRowSite(Group group) {
        Placement placement = group.findLatestState().getPlacement();
        return mayAwaitRowSites
                && needsPromotion(group)
                && listings.stream()
                        .anyMatch(listing -> listing.isVoter()
                                && !listing.page().getIsDiskVerified()
                                && Placements.isRowSite(
                                        placement, listing.source().getSite()));
    }

    /** Returns whether this site is no row site, and has later rows than every row site. It may have pulled their last entries. */
    private boolean needsPromotion(Group group) {
        Replica replica = group.getReplica();
        Placement placement = group.findLatestState().getPlacement();
        return !Placements.isRowSite(placement, topology.getSite())
                && hasLastRows(group, placement, replica.getCommitPosition());
    }

    /** The map that commits a forced start needs the system group, whose row only repeats what the members have saved. */
    private LostRowsPolicy getPolicy(Group group) {
        return lostRowsPolicy == LostRowsPolicy.POSTPONE
                        && ShardRecords.isSystemGroup(group.getReplica().getGroupId())
                ? LostRowsPolicy.GIVE_UP
                : lostRowsPolicy;
    }

    /**
     * Returns whether a resync leaves the group's rows to its unfinished backfill, because a skipped peer or a retained former voter
     * may have the last copy. This replica has no rows that a skip could discard. A forced node first takes what a full listing
     * shows, since a map gives up the peers that it has skipped only after its backfill.
     */
    private boolean isLeftToBackfill(Group group) {
        if (!keepsLastRows || !group.getReplica().isBackfilling()) {
            return false;
        }
        return switch (getPolicy(group)) {
            case WAIT -> true;
            case POSTPONE -> !earlierStablePositions.isEmpty();
            case GIVE_UP ->
                !earlierStablePositions.isEmpty()
                        && !topology.getShardMap().getShards(shard).getRetainedMemberIdsList().stream()
                                .allMatch(this::isListed);
        };
    }

    private boolean isListed(int memberId) {
        return listings.stream().anyMatch(listing -> listing.source().getMemberId() == memberId);
    }

    /** Returns whether this node has the whole remaining log of a lost group, and must now take old rows or none. */
    private boolean mustGiveUpRows(Group group) {
        return group.isLost && lacksRows(group) && findHigherLog(group) == NO_SOURCE;
    }

    /**
     * Moves the replica to a stable position that has no entry, above every source's log. Each other member can reach it only
     * by a skip, which discards its tail and any unfinished snapshot. Their effects and states were computed from the lost
     * rows, and must never be applied to older rows or to none.
     */
    private void skipLostEntries(Group group) {
        Replica replica = group.getReplica();
        long position = chooseRecoveryPosition(group, group.getLatestRowsPosition());
        if (sharesRecoveries()
                ? position > replica.getLastPosition()
                : replica.getStablePosition() < replica.getLastPosition()
                        || (replica.getStablePosition() <= group.getListedPosition() && mayHoldEffects(group))) {
            Skip.Builder skip = Skip.newBuilder()
                    .setPosition(position)
                    .setState(recordRecovery(replica.getState(), position, group.getLatestRowsPosition()));
            replicaLog.logRecord(replica, GroupRecord.newBuilder().setSkip(skip));
        }
    }

    /** Returns whether other nodes may recover the same groups at this time, and record that in their states. */
    private boolean sharesRecoveries() {
        return isResync && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
    }

    /**
     * Returns the position after every log, at which the group continues from the rows of {@code rowsPosition}. If the longest
     * log ends with that same decision, returns its position, so that the result does not depend on which node lists first.
     */
    private long chooseRecoveryPosition(Group group, long rowsPosition) {
        long lastPosition =
                Math.max(group.getListedPosition(), group.getReplica().getLastPosition());
        boolean isDecided = sharesRecoveries()
                && group.streamHeadersWithOwn()
                        .map(header -> header.getState().getLastRecovery())
                        .anyMatch(recovery ->
                                recovery.getPosition() == lastPosition && recovery.getRowsPosition() == rowsPosition);
        return isDecided ? lastPosition : lastPosition + 1;
    }

    private GroupState recordRecovery(GroupState state, long position, long rowsPosition) {
        return runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)
                ? HistoryPoints.recordRecovery(state, position, rowsPosition)
                : state;
    }

    /** Like {@link #skipLostEntries}, and makes this node's rows those of the new position. */
    private void installOwnRowsIfLatest(Group group) {
        Replica replica = group.getReplica();
        long rowsPosition = replica.getCommitPosition();
        if (!replica.hasRows() || rowsPosition == 0 || group.findRows(rowsPosition + 1) != NO_SOURCE) {
            return;
        }
        long position = chooseRecoveryPosition(group, rowsPosition);
        GroupState lostState = group.findLatestState();
        boolean isDemoted =
                isResync ? needsPromotion(group) : !Placements.isRowSite(lostState.getPlacement(), topology.getSite());
        if (isDemoted && isResync) {
            // Forced nodes decide independently, and states with different placements must not share a position.
            position += 1 + topology.getSite();
        }
        GroupState state = HistoryPoints.createRecoveredState(
                rowsPosition, replica.getState(), position, recordRecovery(lostState, position, rowsPosition));
        if (isDemoted) {
            // A leader demotes this site again once the full sites have the rows.
            GroupState.Builder promoted = state.toBuilder();
            promoted.getPlacementBuilder()
                    .setPromotedSites(state.getPlacement().getPromotedSites() | SiteSets.of(topology.getSite()))
                    .setReplicaChangePosition(position);
            state = promoted.build();
        }
        replicaLog.logRecord(
                replica,
                GroupRecord.newBuilder()
                        .setSkip(Skip.newBuilder().setPosition(position).setState(state))
                        .setInstalledState(state));
    }

    /** Returns whether a source retains entries, or waits for a snapshot, for which it buffers their effects. */
    private boolean mayHoldEffects(Group group) {
        return IntStream.range(0, listings.size()).anyMatch(index -> {
            GroupHeader header = group.headers[index];
            int site = listings.get(index).source().getSite();
            return header.getStablePosition() < header.getLastPosition()
                    || (header.getLacksRows()
                            && Placements.isRowSite(header.getState().getPlacement(), site));
        });
    }

    /**
     * Returns whether the group's rows are left to a backfill. The map's own rows must be here before any map can end the join.
     */
    private boolean isDeferred(Group group) {
        return defersRows
                && !mayHaveLastRows(group)
                && !ShardRecords.isSystemGroup(group.getReplica().getGroupId());
    }

    /** Returns whether the replica's rows are behind, and no listed source has current ones. A skip would then drop them for none. */
    private boolean mayHaveLastRows(Group group) {
        Replica replica = group.getReplica();
        return replica.hasRows()
                && replica.getCommitPosition() > 0
                && lacksRows(group)
                && group.findRows(group.getStablePosition()) == NO_SOURCE;
    }

    /** Returns whether a resync must skip past committed entries that this witness retains, and that no listing shows as rows. */
    private boolean retainsLastEntries(Group group) {
        Replica replica = group.getReplica();
        return isResync
                && !replica.hasRows()
                && replica.getStablePosition() < replica.getCommitPosition()
                && replica.getCommitPosition() < group.getStablePosition()
                && group.findRows(replica.getCommitPosition()) == NO_SOURCE
                && !awaitsRows(group)
                && !ShardRecords.isSystemGroup(replica.getGroupId());
    }

    /** Returns whether a replica that must hold rows, of which no source has current ones, pulls nothing in this listing. */
    private boolean awaitsRows(Group group) {
        return keepsLastRows
                && mustHoldRows(group)
                && !isLeftToBackfill(group)
                && !(group.isLost && getPolicy(group) == LostRowsPolicy.GIVE_UP);
    }

    /** Takes the skip now, so that a repeated listing makes no second copy. */
    private void skipToStablePosition(Group group) {
        GroupHeader header =
                group.headers[group.findSource(listed -> listed.getStablePosition() == group.getStablePosition())];
        Skip.Builder skip =
                Skip.newBuilder().setPosition(header.getStablePosition()).setState(header.getState());
        replicaLog.logRecord(
                group.getReplica(),
                GroupRecord.newBuilder()
                        .setPromisedBallot(ReplicaCodec.getPromisedBallot(header))
                        .setSkip(skip));
    }

    /** Copies the higher logs that have no entry to pull, and returns the source of the next other one, or {@link #NO_SOURCE}. */
    private int chooseLogSource(Group group) {
        Replica replica = group.getReplica();
        int index = findHigherLog(group);
        while (index != NO_SOURCE
                && group.headers[index].getLastPosition()
                        <= Math.max(replica.getCommitPosition(), group.headers[index].getStablePosition())) {
            copyHeader(group, group.headers[index]);
            index = findHigherLog(group);
        }
        // The source of a pull may have trimmed the next entries by then, and the skip would drop the rows. The feed
        // has them.
        boolean followsFeed = passCursors != null
                && (replica.hasRows() || replica.isFetchingRows())
                && replica.getCommitPosition() >= Math.max(1, group.getStablePosition());
        return followsFeed ? NO_SOURCE : index;
    }

    /** Logs what a {@link CopyStream} would send for {@code header}. Most groups are idle, and so cost their sources only a listing. */
    private void copyHeader(Group group, GroupHeader header) {
        Replica replica = group.getReplica();
        long commitPosition = Math.max(replica.getCommitPosition(), header.getStablePosition());
        GroupRecord.Builder record = GroupRecord.newBuilder().setPromisedBallot(ReplicaCodec.getPromisedBallot(header));
        if (commitPosition > replica.getCommitPosition()) {
            record.setDropsRows(replica.hasRows() && replica.getCommitPosition() > 0)
                    .setSkip(Skip.newBuilder().setPosition(commitPosition).setState(header.getState()))
                    .setStartsBackfill(mustHoldRows(group));
        }
        if (isLogHigher(
                header,
                Ballots.createMark(replica.getAcceptedBallot(), Math.max(replica.getLastPosition(), commitPosition)))) {
            record.getCopiedTailBuilder().setBallot(header.getAcceptedBallot()).setFirstPosition(commitPosition + 1);
        }
        replicaLog.logRecord(replica, record);
    }

    /** Rows come first: entries that follow them can be applied, while a skip would discard them. */
    private int chooseSource(Group group) {
        if (!lacksRows(group)) {
            return findHigherLog(group);
        }
        if (needsReplay(group)) {
            return group.findLatestRows(group.getStablePosition());
        }
        long minPosition =
                Math.max(group.getStablePosition(), group.getReplica().getCommitPosition());
        int index = group.findRows(minPosition);
        if (index != NO_SOURCE || !group.isFallback) {
            return index;
        }
        index = findHigherLog(group);
        return index == NO_SOURCE && group.isLost ? group.findLatestRows(1) : index;
    }

    /**
     * Returns whether the replica has committed more entries than any listed rows include. Their sources may be unable to
     * catch up before this node votes, so it needs an {@link EntryReplay}.
     */
    private boolean needsReplay(Group group) {
        Replica replica = group.getReplica();
        return !group.isFallback && lacksRows(group) && group.findRows(replica.getCommitPosition()) == NO_SOURCE;
    }

    private boolean isRecovering(Replica replica) {
        return topology.getShardMap().getShards(replica.getShard()).getIsRecovering();
    }

    /** Prefers a source that has a later recovery, since only a skip with its state saves the writes that it has given up. */
    private static int findHigherLog(Group group) {
        Replica replica = group.getReplica();
        LogId logEnd = replica.getLogEnd();
        Predicate<GroupHeader> isHigher =
                header -> header.getCommitPosition() > replica.getCommitPosition() || isLogHigher(header, logEnd);
        int index = group.findSource(
                isHigher.and(header -> HistoryPoints.hasLaterRecovery(header.getState(), replica.getState())));
        return index == NO_SOURCE ? group.findSource(isHigher) : index;
    }

    private boolean lacksRows(Group group) {
        Replica replica = group.getReplica();
        return (!replica.hasRows() || replica.getCommitPosition() < group.getStablePosition())
                && mustHoldRows(group)
                && !replica.hasRejectedRows();
    }

    /** The stable position may rest on the former member's rows if this site is full, or may only just have been demoted. */
    private boolean mustHoldRows(Group group) {
        Placement placement = group.findLatestState().getPlacement();
        boolean mayBeDemoted = placement.getReplicaChangePosition() > Math.max(1, group.getStablePosition())
                && (SiteSets.contains(topology.getStorageSites(), topology.getSite())
                        // PlacementPolicy promotes a witness-only site only after a deletion.
                        || group.findLatestState().hasLastDeletion());
        return mayBeDemoted || Placements.isRowSite(placement, topology.getSite()) || holdsLastRows(group, placement);
    }

    /** Returns whether this node resyncs, or joins in a recovery, with rows that no source exceeds, and that no row site equals. */
    private boolean holdsLastRows(Group group, Placement placement) {
        return (isResync || isRecovering(group.getReplica()))
                && hasLastRows(group, placement, group.loadedRowsPosition);
    }

    private boolean hasLastRows(Group group, Placement placement, long rowsPosition) {
        return group.getReplica().hasRows()
                && rowsPosition > 0
                && IntStream.range(0, listings.size()).noneMatch(index -> {
                    GroupHeader header = group.headers[index];
                    boolean isRowSite = Placements.isRowSite(
                            placement, listings.get(index).source().getSite());
                    return !header.getLacksRows() && header.getCommitPosition() >= rowsPosition + (isRowSite ? 0 : 1);
                });
    }

    /** Once nothing is left to pull: returns false if some group still lacks rows, which only a later listing can show. */
    boolean canFinish() {
        if (isResync
                && !hasAllGroups
                && groups.values().stream().anyMatch(group -> keepsDemotedRows(group) || retainsLastEntries(group))) {
            return false;
        }
        return groups.values().stream()
                .allMatch(group -> group.isFallback || group.isPostponed || !lacksRows(group) || isDeferred(group));
    }

    private boolean keepsDemotedRows(Group group) {
        Placement placement = group.findLatestState().getPlacement();
        return !Placements.isRowSite(placement, topology.getSite()) && holdsLastRows(group, placement);
    }

    Set<String> listForkedGroupIds() {
        return Maps.filterValues(groups, group -> group.isForked).keySet();
    }

    Map<String, Long> collectStablePositions() {
        Map<String, Long> positions = new HashMap<>();
        groups.forEach((groupId, group) -> positions.put(groupId, group.getStablePosition()));
        return positions;
    }

    /** Raises the promises, and lists each group to the peers that are not known to hold its log. */
    void finishGroups(ChangeLog changeLog) {
        if (passCursors != null) {
            passCursors.recordPage(listings);
        }
        for (Group group : groups.values()) {
            Replica replica = group.getReplica();
            if (group.isPostponed) {
                markReplica(group, replica);
                continue;
            }
            completeReplica(group, replica);
            int heldSites = SiteSets.of(topology.getSite());
            for (int index = 0; index < listings.size(); index++) {
                int site = listings.get(index).source().getSite();
                GroupHeader header = group.headers[index];
                if (listings.get(index).isVoter()
                        && (holdsLog(header, replica) || isSkippedWitness(header, site, replica))) {
                    heldSites |= SiteSets.of(site);
                }
            }
            boolean mayBeMissed =
                    replica.getLastPosition() > 0 && SiteSets.countSites(heldSites) < topology.getSiteCount();
            boolean isBehind = findHigherLog(group) != NO_SOURCE;
            if (passCursors != null) {
                if (mayBeMissed || isBehind || replica.getStablePosition() < group.getStablePosition()) {
                    passCursors.addUnresolvedGroup(replica.getGroupId());
                }
            } else if (defersRows
                    && (isBehind || (lacksRows(group) && !group.isFallback && !replica.isBackfilling()))) {
                throw new InvariantViolationError(
                        "A join ends without a listed log or its rows: groupId=%s, commitPosition=%d, hasRows=%s"
                                .formatted(replica.getGroupId(), replica.getCommitPosition(), replica.hasRows()));
            } else if (mayBeMissed) {
                // Peers compare only batches with records against a restarted disk, and their cursors will name this
                // one.
                replicaLog.logRecord(replica, GroupRecord.newBuilder());
                changeLog.addCopiedGroup(replica, heldSites);
            }
        }
        runtime.events().countEvents(EventCounts.Event.COPIED_GROUPS, groups.size());
    }

    /** Records the promises and the logs that a postponed replica lacks, so that it serves no current read. */
    private void markReplica(Group group, Replica replica) {
        for (GroupHeader header : group.headers) {
            replicaLog.logPromiseIfHigher(replica, ReplicaCodec.getPromisedBallot(header));
            replicaLog.logMarkIfBehind(
                    replica, Ballots.createMark(header.getAcceptedBallot(), header.getLastPosition()));
        }
    }

    private void completeReplica(Group group, Replica replica) {
        ReplicaLog log = replicaLog;
        for (GroupHeader header : group.headers) {
            log.logPromiseIfHigher(replica, ReplicaCodec.getPromisedBallot(header));
        }
        // This process led the group before it lost the shard, or a run that the disk has lost did under the same or a
        // later incarnation. Either may have proposed entries that no source holds.
        if (replica.getAcceptedBallot().getMemberId() == topology.getMemberId()
                && replica.getAcceptedBallot().getIncarnation() >= localVoter.incarnation()) {
            log.logPromiseIfHigher(
                    replica, localVoter.createBallot(replica.getAcceptedBallot().getRound() + 1, 0));
        }
        // Entries that no listed rows include may be the last copy, whatever another witness has trimmed.
        long stablePosition = replica.hasRows()
                ? group.getStablePosition()
                : Math.min(group.getStablePosition(), group.getLatestRowsPosition());
        if (replica.limitTrimming(stablePosition) > replica.getStablePosition()) {
            log.logRecord(replica, GroupRecord.newBuilder().setStablePosition(stablePosition));
        }
        if (lacksRows(group) && isDeferred(group)) {
            if (!replica.isBackfilling()) {
                log.logRecord(replica, GroupRecord.newBuilder().setStartsBackfill(true));
            }
            replicas.indexOverdueWork(replica);
        }
        // In a resync, a group that lacks rows gets them by an ordinary snapshot, once a source has caught up.
        if (lacksRows(group) && group.isLost) {
            EmptiedGroups.countGroup(runtime, batches);
            // The rows change without an entry, so the history id must change with them.
            GroupState.Builder state = recordRecovery(replica.getState(), replica.getCommitPosition(), 0).toBuilder()
                    .setHistoryId(HistoryChain.computeRecoveredId(HistoryIds.NONE, replica.getCommitPosition()))
                    .clearOutboxMessageCount()
                    .clearFirstOutboxPosition()
                    .clearLastOutboxPosition()
                    .clearDeadLetterCount()
                    .clearTimers()
                    .clearStagedTimers()
                    .clearCut();
            if (state.getHiddenEntryCount() == replica.getCommitPosition()) {
                // Clients see position 0, which has no history id.
                state.getLastHiddenEntryBuilder()
                        .setHistoryId(state.getHistoryId())
                        .setVisibleHistoryId(HistoryIds.NONE);
            }
            if (state.hasLastRestore()) {
                // A resume of that restore must not skip the group.
                state.getLastRestoreBuilder().clearRestoreId();
            }
            log.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true).setInstalledState(state));
        } else if (replica.getCommitPosition() > 0
                && !mustHoldRows(group)
                && !replica.hasRejectedRows()
                && (replica.hasRows() || replica.getPlacement().getReplicaChangePosition() > 1)) {
            // A replica without rows may have chunks of them, from an attempt under an earlier placement.
            log.logRecord(replica, GroupRecord.newBuilder().setDropsRows(true));
        }
    }

    /** A witness that has the placement needs no stable entry: leaders leave it out of those too. */
    private static boolean isSkippedWitness(GroupHeader header, int site, Replica replica) {
        GroupState state = replica.getState();
        return replica.getStablePosition() == replica.getLastPosition()
                && header.getStablePosition() == header.getLastPosition()
                && !Placements.isRowSite(state.getPlacement(), site)
                && header.getState().getPlacement().equals(state.getPlacement())
                && header.getState().getIsDeleted() == state.getIsDeleted();
    }

    private static boolean holdsLog(GroupHeader header, Replica replica) {
        int order = Ballots.compareBallots(header.getAcceptedBallot(), replica.getAcceptedBallot());
        return header.getCommitPosition() >= replica.getLastPosition()
                || (order == 0 && header.getLastPosition() >= replica.getLastPosition());
    }
}

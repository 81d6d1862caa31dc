package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.Limits;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.CacheLines;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupRecordOrBuilder;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.Skip;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one group.
 *
 * <p>{@code stablePosition <= commitPosition <= lastPosition}. Entries above the stable position are retained; those
 * above the commit position are the tail, which is always on the heap. If the replica has rows, they are exactly at the
 * commit position. Otherwise it is a witness, or a full replica that waits for a snapshot.
 */
public final class Replica {
    /** Receives what applying a record means outside the replica. */
    interface Effector {
        void applyEffects(Replica replica, ByteString effects);

        void handleCommit(Replica replica, Entry entry);
    }

    private static final ByteString DELETE_ALL_ROWS = Effects.newBuilder()
            .addMutations(
                    Mutation.newBuilder().setDeleteRange(KeyRange.newBuilder().setEnd(StoreKeys.GROUP_END)))
            .build()
            .toByteString();

    private final String groupId;
    final int idHash;
    private final int shard;
    private final int site;
    private @Nullable ByteString groupKey;

    // Derived from the fields below, so that most messages touch no other object of the group.
    private int workKinds;
    private int earlierWorkKinds;
    private long timerPrefix;
    private boolean hasUnreportedTimerChange;
    private Placement placement = Placement.getDefaultInstance();
    private Placement latestPlacement = placement;

    ActiveGroups.@Nullable Slot firstSlot;

    Ballot promisedBallot = Ballots.NONE;
    Ballot acceptedBallot = Ballots.NONE;
    long lastPosition;
    long commitPosition;
    long stablePosition;
    GroupState state = GroupState.getDefaultInstance();
    boolean hasRows = true;
    boolean hasRejectedRows;
    boolean isBackfilling;
    private boolean isFetchingRows;
    private int rowSourceSite = -1;
    private long withheldStablePosition;
    private int trimHoldCount;

    /** The replica has needed rows since it last dropped or installed any, so the store may have chunks of a snapshot. */
    private boolean mayHavePartialRows;

    @Nullable
    LogId mark;

    long historyOffset;

    /** A suffix of the retained entries, ending at the last position. Null when empty. */
    @Nullable
    List<Entry> heapEntries;
    /** Effects that were applied to the rows and may not be in the store yet, oldest first. Null when empty. */
    @Nullable
    ArrayDeque<ByteString> unwrittenEffects;

    long appliedEffectsCount;

    /** Since this object was created. A position that was captured before a reset is one of another log. */
    int resetCount;

    /** The size of the part of the tail that is on the heap, once a {@link RowOverlay} has decoded it. */
    long tailBytes;

    // Maintained by HeapTails.
    long countedTailBytes;
    boolean isTailOwn;

    // What the store holds: entries in (storedStart, storedEnd], of which those through storedValidEnd are current.
    long storedStart;
    long storedEnd;
    long storedValidEnd;
    StoredEntries storedEntries = StoredEntries.NO_RUNS;
    int storedWorkKinds;
    long storedTimerPrefix;
    boolean isStoredUndecided;

    // Maintained by ReplicaCache.
    long lastSequence;
    long dirtySequence;

    @Nullable
    Replica olderDirty;

    @Nullable
    Replica newerDirty;

    long nextVisitNanos;
    long evictionTicket;

    /** The group had not been written for some time when it was loaded, so its next write is unlikely to come soon. */
    boolean isCold;

    int pinCount;
    private int openProposalCount;
    private long tailBatchId;
    boolean isReferenced;
    boolean isChanged;
    boolean isRemoved;
    boolean isIndexRequested;

    /** Null unless the group is in use. Losing it costs time, never correctness. */
    @Nullable
    Activity activity;

    Replica(String groupId, int shard, int site) {
        this.groupId = groupId;
        idHash = groupId.hashCode();
        this.shard = shard;
        this.site = site;
    }

    public String getGroupId() {
        return groupId;
    }

    /** Returns a message about this group, to which the caller adds the content. */
    public GroupMessage.Builder createMessage() {
        return GroupMessage.newBuilder().setGroupId(groupId).setHistoryPoint(createHistoryPoint());
    }

    public HistoryPoint createHistoryPoint() {
        return HistoryPoints.createPoint(state, hasRows, stablePosition, commitPosition);
    }

    /** Returns whether {@code entries}, which start at {@code firstPosition}, cannot be in one log with the committed ones. */
    public boolean conflictsWithEntries(long firstPosition, List<Entry> entries) {
        if (entries.isEmpty() || !HistoryPoints.isStateExact(hasRows, stablePosition, commitPosition)) {
            return false;
        }
        int index = Math.clamp(commitPosition + 1 - firstPosition, 0, entries.size() - 1);
        return firstPosition + index == commitPosition + 1
                ? !followsPosition(entries.get(index), commitPosition)
                : HistoryPoints.areInConflict(
                        createHistoryPoint(), HistoryPoints.createPoint(firstPosition + index, entries.get(index)));
    }

    /** Returns whether the tail follows another entry than the last committed one. It must then be replaced, and never applied. */
    public boolean hasConflictingTail() {
        return hasTail()
                && HistoryPoints.isStateExact(hasRows, stablePosition, commitPosition)
                && !followsPosition(getEntry(commitPosition + 1), commitPosition);
    }

    /** Returns whether {@code entry} may follow the state after {@code position}. Entries of data formats 1 to 6 follow any. */
    public boolean followsPosition(Entry entry, long position) {
        return entry.getPreviousHistoryId() == HistoryChain.getHistoryId(position, getStateAt(position))
                || entry.getPreviousHistoryId() == HistoryIds.NONE;
    }

    /**
     * Returns the first position of the tail whose entry {@code entries} would replace by a different one, or 0.
     *
     * @param endsLog the log ends after {@code entries}
     */
    long findOverwrittenPosition(long firstPosition, List<Entry> entries, boolean endsLog) {
        long position = firstPosition;
        for (int index = 0; index < entries.size() && position <= lastPosition; index++, position++) {
            if (entries.get(index).getState().getHistoryId()
                    != getEntry(position).getState().getHistoryId()) {
                return position;
            }
        }
        return endsLog && position <= lastPosition ? position : 0;
    }

    /** Returns whether {@code record} discards rows or committed entries for a log that is not known to include them. */
    boolean skipsWithoutProof(GroupRecord record) {
        return record.hasSkip()
                && commitPosition > 0
                && (hasRows ? record.getDropsRows() : stablePosition < commitPosition)
                && !(isTailKnownThroughSkip(record) && !hasConflictingTail());
    }

    private boolean isTailKnownThroughSkip(GroupRecord record) {
        Skip skip = record.getSkip();
        long skippedId = record.getLearnedEntriesCount() > 0
                ? record.getLearnedEntries(0).getPreviousHistoryId()
                : skip.getState().getHistoryId();
        return skip.getPosition() <= lastPosition
                && getEntry(skip.getPosition()).getState().getHistoryId() == skippedId;
    }

    /** Like {@link #findOverwrittenPosition(long, List, boolean)}. A skip counts unless it is known to pass the same entries. */
    long findOverwrittenPosition(GroupRecord record) {
        Skip skip = record.getSkip();
        if (record.hasSkip() && !isTailKnownThroughSkip(record)) {
            return commitPosition + 1;
        }
        long position = findOverwrittenPosition(
                Math.max(commitPosition, skip.getPosition()) + 1, record.getLearnedEntriesList(), false);
        AcceptedEntries copied = record.getCopiedTail();
        return position == 0 && record.hasCopiedTail()
                ? findOverwrittenPosition(copied.getFirstPosition(), copied.getEntriesList(), true)
                : position;
    }

    public int getShard() {
        return shard;
    }

    public ByteString getGroupKey() {
        if (groupKey == null) {
            groupKey = StoreKeys.createGroupKey(shard, groupId);
        }
        return groupKey;
    }

    public Ballot getPromisedBallot() {
        return promisedBallot;
    }

    public Ballot getAcceptedBallot() {
        return acceptedBallot;
    }

    public long getLastPosition() {
        return lastPosition;
    }

    public long getCommitPosition() {
        return commitPosition;
    }

    public long getStablePosition() {
        return stablePosition;
    }

    /** Returns the state at the commit position. Without rows it may be from a later committed position. */
    public GroupState getState() {
        return state;
    }

    /** Returns the state after {@code position}, which is the commit position or in the tail. */
    public GroupState getStateAt(long position) {
        return position == commitPosition ? state : getEntry(position).getState();
    }

    /** Returns the history id of the end of the log. The replica must have rows. */
    public long getLastHistoryId() {
        return HistoryChain.getHistoryId(lastPosition, getStateAt(lastPosition));
    }

    /** Returns the placement of {@link #getState}. */
    public Placement getPlacement() {
        return placement;
    }

    /** Returns the placement at the end of the log. */
    public Placement getLatestPlacement() {
        return latestPlacement;
    }

    public boolean hasRows() {
        return hasRows;
    }

    /** Returns whether the store has rows that the scrubber has rejected. No read may use them, and no transfer may replace them before they are saved. */
    public boolean hasRejectedRows() {
        return hasRejectedRows;
    }

    public boolean needsRows() {
        return !hasRows && (isBackfilling || Placements.isRowSite(placement, site));
    }

    /**
     * Returns whether a shard copy has left out rows on which the stable position may rest. That ends when they are installed, or
     * when a placement without this site is stable.
     */
    public boolean isBackfilling() {
        return isBackfilling;
    }

    public boolean isFetchingRows() {
        return isFetchingRows;
    }

    /** {@code sourceSite} is -1 if the source is no voter. */
    public void startFetchingRows(int sourceSite) {
        isFetchingRows = true;
        rowSourceSite = sourceSite;
    }

    /**
     * Returns the site of the voter whose rows are in transit, if it is among {@code liveSites}, and otherwise -1. It retains the
     * entries that follow them, whereas a skip would make the copied rows useless.
     */
    public int findRowSourceSite(int liveSites) {
        return isFetchingRows && rowSourceSite >= 0 && SiteSets.contains(liveSites, rowSourceSite) ? rowSourceSite : -1;
    }

    /** Pins this replica and retains its entries for the receiver of its rows, until the matching {@link #removeTrimHold}. */
    public void addTrimHold() {
        trimHoldCount++;
        pinCount++;
    }

    public void removeTrimHold() {
        trimHoldCount--;
        pinCount--;
    }

    /** Returns the highest stable position that {@link #limitTrimming} has withheld, or 0. */
    public long finishFetchingRows() {
        long position = withheldStablePosition;
        isFetchingRows = false;
        withheldStablePosition = 0;
        return position;
    }

    /** Returns the stable position to log if {@code position} is stable. Rows that are in transit need the retained entries. */
    public long limitTrimming(long position) {
        if (!isFetchingRows) {
            return trimHoldCount == 0 ? position : stablePosition;
        }
        withheldStablePosition = Math.max(withheldStablePosition, Math.min(position, commitPosition));
        return stablePosition;
    }

    /** Returns whether a change of the row sites is not stable yet. New ones may then lack rows, and demoted ones keep theirs. */
    public boolean isChangingRowSites() {
        return placement.getReplicaChangePosition() > Math.max(1, stablePosition);
    }

    /** Returns whether the store may have chunks of a snapshot that this site no longer needs. */
    public boolean mayHaveUnneededRows() {
        return mayHavePartialRows && !hasRows && !needsRows();
    }

    public boolean hasTail() {
        return lastPosition > commitPosition;
    }

    /** False only in {@link Recovery} and during a load. */
    boolean isTailLoaded() {
        return getFirstHeapPosition() <= commitPosition + 1;
    }

    /** Returns whether the replica has committed every accept that it knows of. */
    public boolean isFullyCommitted() {
        return mark == null && !hasTail();
    }

    /** Returns the highest accept of another voter that this replica cannot account for. */
    public @Nullable LogId getMark() {
        return mark;
    }

    public LogId getLogEnd() {
        return Ballots.createMark(acceptedBallot, lastPosition);
    }

    /** Returns the higher of the log's end and the mark. */
    public LogId getHighestKnownAccept() {
        return mark == null ? getLogEnd() : Ballots.selectHigherMark(mark, getLogEnd());
    }

    /** Returns whether this replica has {@code position} as accepted in {@code ballot}, or what superseded it. */
    public boolean accountsFor(Ballot ballot, long position) {
        int order = Ballots.compareBallots(acceptedBallot, ballot);
        return commitPosition >= position || order > 0 || (order == 0 && lastPosition >= position);
    }

    public long getHistoryOffset() {
        return historyOffset;
    }

    public void setHistoryOffset(long historyOffset) {
        this.historyOffset = historyOffset;
    }

    public @Nullable Activity findActivity() {
        return activity;
    }

    public Activity getActivity() {
        if (activity == null) {
            activity = new Activity();
        }
        return activity;
    }

    /** Keeps this replica in the cache until the matching {@link #removePin}. */
    public void addPin() {
        pinCount++;
    }

    public void removePin() {
        pinCount--;
    }

    /** Returns whether the work index is about to get whatever work this replica has at the end of the open batch. */
    public boolean isIndexRequested() {
        return isIndexRequested;
    }

    public boolean isPinned() {
        return pinCount > 0;
    }

    /** Pins this replica for a batch of proposals, until the matching {@link #removeOpenProposal}. */
    public void addOpenProposal() {
        openProposalCount++;
        pinCount++;
    }

    public void removeOpenProposal() {
        openProposalCount--;
        pinCount--;
    }

    public boolean hasOpenProposals() {
        return openProposalCount > 0;
    }

    /** Returns whether a role has state for this group in its {@link ActiveGroups}. */
    public boolean hasRoleState() {
        return firstSlot != null;
    }

    /** Returns whether the only unfinished work is on entries, and a batch's timeout will find it if it is overdue. */
    public boolean isWorkInBatch() {
        return openProposalCount > 0
                && storedWorkKinds == 0
                && (workKinds & ~(WorkKind.TAIL.getMask() | WorkKind.RETAINED.getMask())) == 0;
    }

    /** Returns the batch of this leader's latest proposal if its whole tail is in batches, and otherwise 0. */
    public long getTailBatchId() {
        return tailBatchId;
    }

    public void setTailBatchId(long tailBatchId) {
        this.tailBatchId = tailBatchId;
    }

    /**
     * Loads what committing or trimming reads into the processor's caches, which it leaves during a round trip. The misses
     * of different groups overlap only in loops as short as these (journal/proposal-batches.md).
     */
    public static void prefetchReplicas(List<Replica> replicas) {
        long sum = 0;
        for (Replica replica : replicas) {
            replica.prefetchFields();
        }
        for (Replica replica : replicas) {
            sum += replica.groupId.charAt(0) + (replica.heapEntries == null ? 0 : replica.heapEntries.size());
        }
        for (Replica replica : replicas) {
            sum += replica.prefetchLastEntry();
        }
        for (Replica replica : replicas) {
            sum += replica.firstSlot != null && replica.firstSlot.state instanceof ActiveGroups.Prefetchable state
                    ? state.prefetchState()
                    : 0;
        }
        CacheLines.retainLoad(sum);
    }

    /** Loads a field in each of this object's cache lines. */
    public void prefetchFields() {
        CacheLines.retainLoad(
                shard + commitPosition + storedStart + evictionTicket + pinCount + (activity == null ? 0 : 1));
    }

    private long prefetchLastEntry() {
        if (!hasTail() || heapEntries == null) {
            return state.getOutboxMessageCount()
                    + state.getRunningGeneration()
                    + state.getPlacement().getFullSites();
        }
        Entry entry = heapEntries.getLast();
        return (entry.getEffects().isEmpty() ? 0 : entry.getEffects().byteAt(0))
                + entry.getState().getOutboxMessageCount()
                + entry.getState().getPlacement().getFullSites();
    }

    /** Returns the lowest position whose entry is on the heap; older retained entries are in the store. */
    public long getFirstHeapPosition() {
        return lastPosition + 1 - (heapEntries == null ? 0 : heapEntries.size());
    }

    /** Locates the retained entries below {@link #getFirstHeapPosition}, in a snapshot that is taken now. */
    public StoredEntries getStoredEntries() {
        return storedEntries;
    }

    public Entry getEntry(long position) {
        if (heapEntries == null || position < getFirstHeapPosition() || position > lastPosition) {
            throw createViolation("Entry is not on the heap: position=" + position);
        }
        return heapEntries.get((int) (position - getFirstHeapPosition()));
    }

    /** Returns a copy of the entries from {@code firstPosition} to the end of the log. */
    public List<Entry> copyEntriesFrom(long firstPosition) {
        List<Entry> entries = new ArrayList<>((int) (lastPosition + 1 - firstPosition));
        for (long position = firstPosition; position <= lastPosition; position++) {
            entries.add(getEntry(position));
        }
        return entries;
    }

    /** Returns the effects that a view of the store needs on top of it to show the rows at the commit position. */
    public List<ByteString> copyUnwrittenEffects() {
        return unwrittenEffects == null ? new ArrayList<>(0) : new ArrayList<>(unwrittenEffects);
    }

    public int countUnwrittenEffects() {
        return unwrittenEffects == null ? 0 : unwrittenEffects.size();
    }

    /** Returns whether the unwritten effects are more than {@code maxCount}, or larger than {@code maxBytes}. */
    public boolean exceedsUnwrittenEffects(int maxCount, int maxBytes) {
        if (unwrittenEffects == null || unwrittenEffects.size() > maxCount) {
            return unwrittenEffects != null;
        }
        long byteCount = 0;
        for (ByteString effects : unwrittenEffects) {
            byteCount += effects.size();
        }
        return byteCount > maxBytes;
    }

    /** Returns the number of effects that were applied to the rows since this object was created. */
    public long getAppliedEffectsCount() {
        return appliedEffectsCount;
    }

    /** Returns the mask of {@link WorkKind}s that apply now. */
    public int getWorkKinds() {
        return workKinds;
    }

    /** Returns whether {@code kind} applies now, or has since this object was created. */
    public boolean hasHadWork(WorkKind kind) {
        return kind.isIn(workKinds | earlierWorkKinds);
    }

    /** Returns the prefix of the key that this replica should have in the {@link TimerIndex}. */
    public long getTimerPrefix() {
        return timerPrefix;
    }

    public long getStoredTimerPrefix() {
        return storedTimerPrefix;
    }

    /** Returns whether {@link #getTimerPrefix} has changed since the previous call, or since this object was created. */
    public boolean pollTimerChange() {
        boolean isChanged = hasUnreportedTimerChange;
        hasUnreportedTimerChange = false;
        return isChanged;
    }

    private void updateTimerPrefix() {
        long prefix = hasRows && state.hasTimers() ? TimerIndex.computePrefix(state) : TimerIndex.NO_PREFIX;
        hasUnreportedTimerChange |= prefix != timerPrefix;
        timerPrefix = prefix;
    }

    private int computeWorkKinds() {
        int kinds = hasRows && state.getOutboxMessageCount() > 0 ? WorkKind.OUTBOX.getMask() : 0;
        kinds |= isBackfilling ? WorkKind.BACKFILL.getMask() : 0;
        if (mark != null || (needsRows() && !isBackfilling)) {
            return kinds | WorkKind.BEHIND.getMask();
        }
        if (needsRows()) {
            return hasTail() ? kinds | WorkKind.TAIL.getMask() : kinds;
        }

        if (promisedBallot.getSite() != site && placement.getHomeSite() == site && Placements.isAssigned(placement)) {
            kinds |= WorkKind.NON_PREFERRED_LEADER.getMask();
        }
        if (hasTail()) {
            return kinds | WorkKind.TAIL.getMask();
        }
        return stablePosition < commitPosition ? kinds | WorkKind.RETAINED.getMask() : kinds;
    }

    /** Has the effect of a record with only {@code accepted}. */
    void applyAccept(Ballot ballot, long firstPosition, List<Entry> entries) {
        acceptEntries(ballot, firstPosition, entries);
        finishChange();
    }

    /** Has the effect of a record with only these positions. */
    void applyProgress(long newCommitPosition, long newStablePosition, Effector effector) {
        advancePositions(newCommitPosition, newStablePosition, effector);
        finishChange();
    }

    /** Every change to the durable state is the effect of a record, which recovery repeats with this method. */
    void applyRecord(GroupRecord record, Effector effector) {
        if (record.hasReset()) {
            resetLog(record.getReset(), effector);
        }
        if (record.hasPromisedBallot()) {
            raisePromise(record.getPromisedBallot());
        }
        if (record.getDropsRows()) {
            hasRows = false;
            mayHavePartialRows = false;
            hasRejectedRows = record.getKeepsRejectedRows();
            if (!hasRejectedRows) {
                effector.applyEffects(this, DELETE_ALL_ROWS);
            }
        }
        for (int index = 0; index < record.getSnapshotEffectsCount(); index++) {
            effector.applyEffects(this, record.getSnapshotEffects(index));
        }
        if (record.hasSkip()) {
            skipEntries(record.getSkip(), record.hasInstalledState());
        }
        if (record.hasInstalledState()) {
            setState(record.getInstalledState());
            hasRows = true;
        }
        for (int index = 0; index < record.getLearnedEntriesCount(); index++) {
            learnEntry(record.getLearnedEntries(index));
            commitNextEntry(effector);
        }
        if (record.hasAccepted()) {
            AcceptedEntries accepted = record.getAccepted();
            acceptEntries(accepted.getBallot(), accepted.getFirstPosition(), accepted.getEntriesList());
        }
        if (record.hasCopiedTail()) {
            AcceptedEntries copied = record.getCopiedTail();
            replaceTail(copied.getBallot(), copied.getFirstPosition(), copied.getEntriesList());
        }
        advancePositions(record.getCommitPosition(), record.getStablePosition(), effector);
        isBackfilling |= record.getStartsBackfill();
        if (record.hasMark()) {
            raisePromise(record.getMark().getBallot());
            mark = mark == null ? record.getMark() : Ballots.selectHigherMark(mark, record.getMark());
        }
        finishChange();
    }

    static int countEntries(GroupRecord record) {
        return record.getLearnedEntriesCount()
                + record.getAccepted().getEntriesCount()
                + record.getCopiedTail().getEntriesCount();
    }

    /** Returns whether {@code record} commits or replaces entries of the tail, which must then be on the heap. */
    boolean needsTail(GroupRecord record) {
        return record.getCommitPosition() > commitPosition
                || record.getLearnedEntriesCount() > 0
                || (record.hasAccepted() && record.getAccepted().getFirstPosition() <= lastPosition)
                || (record.hasCopiedTail() && record.getCopiedTail().getFirstPosition() <= lastPosition);
    }

    private void advancePositions(long newCommitPosition, long newStablePosition, Effector effector) {
        while (commitPosition < newCommitPosition) {
            commitNextEntry(effector);
        }
        if (newStablePosition > stablePosition) {
            trimEntries(newStablePosition);
        }
    }

    /** Updates what follows from the durable fields. */
    void finishChange() {
        if (mark != null && accountsFor(mark.getBallot(), mark.getPosition())) {
            mark = null;
        }

        latestPlacement = hasTail() && heapEntries != null
                ? Placements.internPlacement(getEntry(lastPosition).getState().getPlacement())
                : placement;
        isBackfilling = isBackfilling && !hasRows && (Placements.isRowSite(placement, site) || isChangingRowSites());
        mayHavePartialRows = !hasRows && (mayHavePartialRows || needsRows());
        earlierWorkKinds |= workKinds;
        workKinds = computeWorkKinds();
        updateTimerPrefix();
    }

    void setState(GroupState newState) {
        state = newState;
        placement = Placements.internPlacement(newState.getPlacement());
    }

    private void raisePromise(Ballot ballot) {
        if (Ballots.isHigher(ballot, promisedBallot)) {
            promisedBallot = Ballots.internBallot(ballot);
        }
    }

    private void acceptEntries(Ballot ballot, long firstPosition, List<Entry> entries) {
        if (Ballots.isHigher(promisedBallot, ballot)) {
            throw createViolation("Accept is below the promise: round=" + ballot.getRound());
        }
        replaceTail(ballot, firstPosition, entries);
    }

    private void replaceTail(Ballot ballot, long firstPosition, List<Entry> entries) {
        if (firstPosition <= commitPosition || firstPosition > lastPosition + 1) {
            throw createViolation("Invalid accept: firstPosition=" + firstPosition);
        }
        raisePromise(ballot);
        acceptedBallot = Ballots.isSame(promisedBallot, ballot) ? promisedBallot : ballot;
        if (heapEntries != null && firstPosition <= lastPosition) {
            heapEntries
                    .subList((int) (firstPosition - getFirstHeapPosition()), heapEntries.size())
                    .clear();
            lastPosition = firstPosition - 1;
            recountTail();
            storedValidEnd = Math.min(storedValidEnd, lastPosition);
        }
        for (int index = 0; index < entries.size(); index++) {
            appendEntry(entries.get(index));
        }
    }

    /**
     * Returns the position from which the tail follows a different entry than one that {@code record} has learned from a
     * higher ballot, or 0. Every majority outranks those entries, but the survivors of a lost majority may not.
     */
    long findSupersededPosition(GroupRecordOrBuilder record) {
        long firstPosition = Math.max(commitPosition, record.getSkip().getPosition()) + 1;
        long nextPosition = firstPosition + record.getLearnedEntriesCount();
        if (nextPosition <= lastPosition && Ballots.isHigher(record.getPromisedBallot(), acceptedBallot)) {
            for (int index = 0; index < record.getLearnedEntriesCount(); index++) {
                if (!record.getLearnedEntries(index).equals(getEntry(firstPosition + index))) {
                    return nextPosition;
                }
            }
        }
        return 0;
    }

    /** Puts the entry that is known to be committed at the next position. The rest of the tail stays. */
    private void learnEntry(Entry entry) {
        if (heapEntries != null && hasTail()) {
            Entry replaced = heapEntries.set((int) (commitPosition + 1 - getFirstHeapPosition()), entry);
            tailBytes += measureEntry(entry) - measureEntry(replaced);
            storedValidEnd = Math.min(storedValidEnd, commitPosition);
        } else {
            appendEntry(entry);
        }
    }

    private void appendEntry(Entry entry) {
        if (heapEntries == null) {
            heapEntries = new ArrayList<>(1);
        }
        heapEntries.add(entry);
        lastPosition++;
        tailBytes += measureEntry(entry);
    }

    private static long measureEntry(Entry entry) {
        return RowOverlay.estimateOverheadBytes(entry.getEffects())
                + entry.getEffects().size()
                + Limits.ROW_OVERHEAD_BYTES;
    }

    void recountTail() {
        tailBytes = 0;
        for (long position = Math.max(commitPosition + 1, getFirstHeapPosition());
                position <= lastPosition;
                position++) {
            tailBytes += measureEntry(getEntry(position));
        }
    }

    private void commitNextEntry(Effector effector) {
        Entry entry = getEntry(commitPosition + 1);
        commitPosition++;
        tailBytes = hasTail() ? tailBytes - measureEntry(entry) : 0;
        setState(entry.getState());
        if (commitPosition == 1 && !Placements.isRowSite(placement, site)) {
            hasRows = false;
        }
        if (hasRows && !entry.getEffects().isEmpty()) {
            effector.applyEffects(this, entry.getEffects());
        }
        effector.handleCommit(this, entry);
    }

    private void resetLog(Skip reset, Effector effector) {
        effector.applyEffects(this, DELETE_ALL_ROWS);
        lastPosition = reset.getPosition();
        commitPosition = lastPosition;
        stablePosition = lastPosition;
        hasRows = lastPosition == 0;
        hasRejectedRows = false;
        mayHavePartialRows = false;
        setState(hasRows ? GroupState.getDefaultInstance() : reset.getState());
        acceptedBallot = Ballots.NONE;
        mark = null;
        historyOffset = 0;
        heapEntries = null;
        tailBytes = 0;
        storedValidEnd = Math.min(storedValidEnd, lastPosition);
        withheldStablePosition = 0;
        resetCount++;
    }

    private void skipEntries(Skip skip, boolean installsState) {
        if (skip.getPosition() <= commitPosition || (hasRows && commitPosition > 0 && !installsState)) {
            throw createViolation("Invalid skip: position=" + skip.getPosition());
        }
        dropHeapEntries(skip.getPosition());
        hasRows = false;
        setState(skip.getState());
        lastPosition = Math.max(lastPosition, skip.getPosition());
        commitPosition = skip.getPosition();
        stablePosition = commitPosition;
        recountTail();
    }

    private void trimEntries(long position) {
        if (position > commitPosition) {
            throw createViolation("Stable position is not committed: position=" + position);
        }
        stablePosition = position;
        dropHeapEntries(position);
    }

    /** Removes the entries through {@code position} from the heap. */
    void dropHeapEntries(long position) {
        if (position >= lastPosition) {
            heapEntries = null;
        } else if (heapEntries != null && position >= getFirstHeapPosition()) {
            heapEntries
                    .subList(0, (int) (position + 1 - getFirstHeapPosition()))
                    .clear();
        }
    }

    private InvariantViolationError createViolation(String problem) {
        return new InvariantViolationError(
                "%s, groupId=%s, promisedRound=%d, stablePosition=%d, commitPosition=%d, lastPosition=%d"
                        .formatted(
                                problem,
                                groupId,
                                promisedBallot.getRound(),
                                stablePosition,
                                commitPosition,
                                lastPosition));
    }
}

package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.kopra.api.proto.Backfill;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.Skip;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one group's log from the durable records and the messages of its voters. An entry is <i>chosen</i> once a
 * majority has durably accepted it in one ballot; whatever a voter treats as committed must be chosen. Only
 * {@link #revokeUnobservedVotes} removes a chosen entry, and only {@link #permitLoss} lets another take its position.
 */
final class ConsensusChecker {
    static final Comparator<Ballot> BALLOT_ORDER = Comparator.comparingInt(Ballot::getRound)
            .thenComparingInt(TermChecker::computeOriginSite)
            .thenComparingInt(Ballot::getTerm)
            .thenComparingInt(Ballot::getMemberId)
            .thenComparingInt(Ballot::getIncarnation);

    /** A vote in WAL batch {@code sequence}, and the value in {@link BallotVotes#castPositions} before it. */
    private record CastVote(long sequence, Ballot ballot, long epoch, long previousPosition) {}

    /** The entries of one ballot, and by member and epoch the highest position that was accepted in it. */
    private static final class BallotVotes {
        final Map<Long, Entry> entries = new HashMap<>();
        final Map<Integer, Map<Long, Long>> positions = new HashMap<>();

        /** Like {@link #positions}, but includes the votes that were withdrawn after a rollback. */
        final Map<Integer, Map<Long, Long>> castPositions = new HashMap<>();

        /** The entries through this position were proposed before a permitted loss, which may have destroyed their votes. */
        long preLossPosition;

        long getPosition(int memberId) {
            return positions.getOrDefault(memberId, Map.of()).values().stream().reduce(0L, Math::max);
        }
    }

    private final String groupId;
    private final ShardEpochs epochs;
    private final CommitRuleChecker commitRule;
    private final Map<Integer, VoterImage> voters = new HashMap<>();

    /** By member and WAL sequence, the image before that batch changed it. */
    private final Map<Integer, NavigableMap<Long, VoterImage>> earlierImages = new HashMap<>();

    /** By member, the votes in its WAL, in sequence order. */
    private final Map<Integer, List<CastVote>> castVotes = new HashMap<>();

    private final Map<Ballot, BallotVotes> votesByBallot = new TreeMap<>(BALLOT_ORDER);

    /** By ballot, the history ids of the entries that its proposer has sent. */
    private final SetMultimap<Ballot, Long> sentProposalIds = HashMultimap.create();

    /** Like {@link #sentProposalIds}, for the entries that only a run has sent which a permitted rollback has erased. */
    private final SetMultimap<Ballot, Long> erasedProposalIds = HashMultimap.create();

    private final HistoryTree tree;
    private final DurabilityChecker durability;
    private final Consumer<HistoryNode> onNodeAdded;
    /** The positions without an entry to which a recovery has skipped. */
    private final Set<Long> recoveryPositions = new HashSet<>();

    private long stablePosition;

    /** The WAL sequence of the batch whose records are being checked. */
    private long batchSequence;

    ConsensusChecker(
            String groupId,
            ShardEpochs epochs,
            CommitRuleChecker commitRule,
            HistoryTree tree,
            Consumer<HistoryNode> onNodeAdded) {
        this.commitRule = commitRule;
        this.groupId = groupId;
        this.epochs = epochs;
        this.tree = tree;
        this.durability = new DurabilityChecker(groupId, tree, this::listReplicas);
        this.onNodeAdded = onNodeAdded;
    }

    /** Returns the last chosen state that has survived: the durable end, or a later one that a voter has committed. */
    HistoryNode findChosenEnd() {
        HistoryNode end = tree.getDurableEnd();
        for (VoterImage voter : listVoters(
                ShardRecords.streamSourceIds(epochs.getLatestRecord()).boxed().toList())) {
            end = voter.hasRows && end.isPrefixOf(voter.committedNode) ? voter.committedNode : end;
        }
        return end;
    }

    boolean hasPermittedLoss() {
        return epochs.getLossCount() > 0;
    }

    /**
     * Returns whether the member or a source has trimmed entries that neither of them has as rows. The resync after a forced start
     * also lists the joining members, so their stable positions count unless one of them has the rows. The members in {@code discardingIds} list
     * nothing, but may have done so earlier.
     */
    boolean lacksStableRows(int memberId, Set<Integer> discardingIds) {
        Shard record = epochs.getAdoptedRecord(memberId);
        List<Integer> sourceIds = IntStream.concat(IntStream.of(memberId), ShardRecords.streamSourceIds(record))
                .boxed()
                .toList();
        List<Integer> listedIds = Stream.concat(
                        sourceIds.stream(), ShardRecords.streamJoinerIds(record).boxed())
                .toList();
        return Stream.of(sourceIds, listedIds)
                .flatMap(ids -> Stream.of(
                        ids,
                        ids.stream().filter(id -> !discardingIds.contains(id)).toList()))
                .anyMatch(ids -> lacksStableRows(listVoters(ids)));
    }

    private static boolean lacksStableRows(List<VoterImage> replicas) {
        return replicas.stream()
                .anyMatch(trimmed -> replicas.stream()
                        .noneMatch(holder -> holder.hasRows
                                && trimmed.committedNode
                                        .findPrefix(trimmed.stablePosition)
                                        .isPrefixOf(holder.committedNode)));
    }

    /** Returns a test of whether a state is lost by now: the durable path contradicts it, and no disk holds it. */
    Predicate<HistoryNode> captureLostNodes() {
        if (!hasPermittedLoss()) {
            return _ -> false;
        }
        HistoryNode durableEnd = tree.getDurableEnd();
        int lossCount = epochs.getLossCount();
        List<HistoryNode> heldNodes = new ArrayList<>();
        for (VoterImage voter : listVoters(voters.keySet())) {
            if (voter.hasRows) {
                heldNodes.add(voter.committedNode);
                voter.tail.forEach((position, entry) -> Optional.ofNullable(tree.findChosenNode(position, entry))
                        .ifPresent(heldNodes::add));
            }
        }
        return node -> node.lossCount < lossCount
                && !node.isDurable
                && !durableEnd.findDurablePrefix().isPrefixOf(node)
                && heldNodes.stream().noneMatch(node::isPrefixOf);
    }

    /** Records that {@code source} treats the state with {@code historyId} as committed, and returns that state. */
    HistoryNode announceState(long position, long historyId, Object source) {
        HistoryNode node = getChosenNode(position, historyId, source);
        announceNode(node, source);
        return node;
    }

    private HistoryNode getChosenNode(long position, long historyId, Object source) {
        return listCommittedNodes(position, source).stream()
                .filter(node -> node.getHistoryId() == historyId)
                .findFirst()
                .orElseThrow(() -> new Violation(
                        "history id",
                        "%s names id %x, which position %d of %s has never had"
                                .formatted(source, historyId, position, groupId)));
    }

    private List<HistoryNode> listCommittedNodes(long position, Object source) {
        List<HistoryNode> nodes = tree.listNodes(position);
        requireTrue(
                !nodes.isEmpty(),
                "commit without majority",
                "%s treats position %d of %s as committed, but a majority holds only %d",
                source,
                position,
                groupId,
                tree.getDurableEnd().position);
        return nodes;
    }

    /** Records that {@code source} treats {@code position} as committed. A position that has recurred announces no node. */
    void announcePosition(long position, Object source) {
        if (!recoveryPositions.contains(position)) {
            List<HistoryNode> nodes = listCommittedNodes(position, source);
            if (nodes.size() == 1) {
                announceNode(nodes.getFirst(), source);
            }
        }
    }

    private void announceNode(HistoryNode committedNode, Object source) {
        Deque<HistoryNode> nodes = new ArrayDeque<>();
        for (HistoryNode node = committedNode; !node.isAnnounced; node = node.getParent()) {
            nodes.addFirst(node);
        }
        for (HistoryNode node : nodes) {
            if (node.entry != null && node.lossCount == epochs.getLossCount()) {
                commitRule.checkCommit(node.position, node.getParent().state.getPlacement(), source);
            }
            node.isAnnounced = true;
        }
    }

    void checkDurableRecord(int memberId, GroupRecord record) {
        VoterImage voter = getVoter(memberId);
        long previousStablePosition = stablePosition;
        boolean wasHolder = voter.holdsRowsAt(stablePosition);
        if (voter.hasRows
                && voter.commitPosition > 0
                && (record.hasReset() || record.hasSkip() || record.getDropsRows())) {
            voter.droppedRowsNode = voter.committedNode;
        }
        if (record.hasReset()) {
            resetLog(memberId, record.getReset());
        }
        voter.raisePromise(record.getPromisedBallot());
        HistoryNode keptRowsNode = voter.hasRows && !record.getDropsRows() ? voter.committedNode : tree.getRoot();
        voter.hasRows &= !record.getDropsRows() && !record.hasSkip();
        if (record.hasSkip()) {
            skipEntries(memberId, record.getSkip());
        }
        if (record.hasInstalledState()) {
            installRows(memberId, record, keptRowsNode);
        }
        record.getLearnedEntriesList().forEach(entry -> commitEntry(memberId, entry));
        if (record.hasAccepted()) {
            withdrawLostVotes(memberId);
            voter.acceptEntries(record.getAccepted());
            countVote(memberId, record.getAccepted().getFirstPosition());
        }
        if (record.hasCopiedTail()) {
            voter.replaceTail(record.getCopiedTail());
        }
        announcePosition(record.getCommitPosition(), voter.name);
        while (voter.commitPosition < record.getCommitPosition()) {
            commitEntry(memberId, voter.tail.get(voter.commitPosition + 1));
        }
        voter.raiseMark(record.getMark());
        voter.stablePosition = Math.max(
                voter.stablePosition,
                Math.max(record.getStablePosition(), record.getSkip().getPosition()));
        // The rows that made an earlier entry stable may have been lost since.
        if (voter.stablePosition > stablePosition
                && voter.committedNode.findPrefix(voter.stablePosition).lossCount == epochs.getLossCount()) {
            stablePosition = voter.stablePosition;
        }
        durability.recordForkSide(voter);
        // A lost map may return and replace a holder, which is no fault of a record that trims and drops nothing.
        if (!hasPermittedLoss()
                || stablePosition > previousStablePosition
                || (wasHolder && !voter.holdsRowsAt(stablePosition))) {
            checkRetention(memberId, voter);
        }
    }

    private void resetLog(int memberId, Skip reset) {
        VoterImage voter = getVoter(memberId);
        requireTrue(
                hasPermittedLoss(), "false fork", "%s resets its log, although no voter has lost votes", voter.name);
        voter.discardLog(tree.getRoot());
        if (reset.getPosition() > 0) {
            voter.hasRows = false;
            skipEntries(memberId, reset);
            voter.stablePosition = reset.getPosition();
        }
    }

    private void skipEntries(int memberId, Skip skip) {
        VoterImage voter = getVoter(memberId);
        long position = skip.getPosition();
        if (isRecovering(memberId) && tree.findDurableNode(position) == null) {
            recoveryPositions.add(position);
        }
        announcePosition(position, voter.name);
        voter.advanceCommitPosition(position);
        HistoryNode node = tree.findNodeById(position, skip.getState().getHistoryId());
        voter.committedNode = node != null
                ? node
                : tree.listNodes(position).stream().findFirst().orElse(voter.committedNode);
    }

    private void installRows(int memberId, GroupRecord record, HistoryNode keptRowsNode) {
        VoterImage voter = getVoter(memberId);
        HistoryNode node = tree.findNodeById(
                voter.commitPosition, record.getInstalledState().getHistoryId());
        if (node == null && isRecovering(memberId)) {
            node = recoverRows(memberId, record, keptRowsNode);
        }
        if (node == null) {
            throw new Violation(
                    "agreement",
                    "%s installs a state at position %d that was not chosen"
                            .formatted(voter.name, voter.commitPosition));
        }
        voter.committedNode = node;
        voter.hasRows = true;
        voter.hasAlteredRows = false;
    }

    /** Adds the state in which the member has the latest rows of a source, or else those of {@code keptRowsNode}, at a later position. */
    private HistoryNode recoverRows(int memberId, GroupRecord record, HistoryNode keptRowsNode) {
        long position = getVoter(memberId).commitPosition;
        HistoryNode rowsNode = keptRowsNode;
        Shard adoptedRecord = epochs.getAdoptedRecord(memberId);
        List<VoterImage> sources = listVoters(
                ShardRecords.streamCopySourceIds(adoptedRecord).boxed().toList());
        if (record.getSnapshotEffectsCount() > 0) {
            for (VoterImage source : sources) {
                if (source.hasRows && source.commitPosition > rowsNode.position && source.commitPosition < position) {
                    rowsNode = source.committedNode;
                }
            }
        }
        // A joiner that decided and went down may have been replaced. A state that no response has named may be
        // dropped, but its rows must remain.
        HistoryNode decided = tree.getDurableEnd();
        if (adoptedRecord.getIsRecovering()
                && decided.entry == null
                && decided.parent != null
                && !decided.isAnnounced
                && sources.stream().noneMatch(source -> decided.isPrefixOf(source.committedNode))) {
            tree.setDurableEnd(decided.getParent());
        }
        // Forced nodes decide independently, and may install the same rows at two positions.
        HistoryNode durableEnd = tree.getDurableEnd();
        boolean isRepeated = durableEnd.entry == null && Objects.equals(durableEnd.parent, rowsNode);
        rowsNode = isRepeated && durableEnd.position < position ? durableEnd : rowsNode;
        // Like an entry from before the loss, the state is not yet held by a majority.
        HistoryNode node = new HistoryNode(
                rowsNode,
                position,
                null,
                record.getInstalledState(),
                Ballot.getDefaultInstance(),
                epochs.getLossCount() - 1);
        addNode(node);
        durability.extendDurablePath(node, true);
        onNodeAdded.accept(node);
        return node;
    }

    private boolean isRecovering(int memberId) {
        return hasPermittedLoss() && (epochs.getAdoptedRecord(memberId).getIsRecovering() || epochs.isForced(memberId));
    }

    /** Checks that a message promises nothing that its sender could forget. */
    void checkSentMessage(int memberId, ReplicaMessage message) {
        withdrawLostVotes(memberId);
        VoterImage voter = getVoter(memberId);
        switch (message) {
            case Accepted accepted -> checkReceipt(memberId, accepted);
            case Accept accept -> {
                announcePosition(accept.commitPosition(), voter.name);
                for (Entry entry : accept.entries()) {
                    sentProposalIds.put(accept.ballot(), entry.getState().getHistoryId());
                    erasedProposalIds.remove(accept.ballot(), entry.getState().getHistoryId());
                }
            }
            case Committed committed -> announcePosition(committed.position(), voter.name);
            case ControlMessage control -> checkControlMessage(voter, control.content());
            case Applied _, StableNotice _ -> {}
        }
    }

    private void checkControlMessage(VoterImage voter, GroupMessage message) {
        switch (message.getKindCase()) {
            case PROMISE ->
                requireTrue(
                        BALLOT_ORDER.compare(
                                        voter.promisedBallot,
                                        message.getPromise().getBallot())
                                >= 0,
                        "vote before sync",
                        "%s promises round %d, which is not durable",
                        voter.name,
                        message.getPromise().getBallot().getRound());
            case LEARN -> announcePosition(message.getLearn().getCommitPosition(), voter.name);
            default -> {}
        }
    }

    private void checkReceipt(int memberId, Accepted receipt) {
        VoterImage voter = getVoter(memberId);
        long position = receipt.position();
        commitRule.recordMark(epochs.getSite(memberId), receipt.ballot(), position);
        boolean isDurable = receipt.isMark()
                ? voter.coversPosition(receipt.ballot(), position)
                : Math.max(getVotes(receipt.ballot()).getPosition(memberId), voter.commitPosition) >= position
                        || (hasPermittedLoss()
                                && voter.acceptedBallot.equals(receipt.ballot())
                                && voter.lastPosition >= position);
        requireTrue(
                isDurable,
                "vote before sync",
                "%s acknowledges position %d in round %d (isMark=%s), which is not durable",
                voter.name,
                position,
                receipt.ballot().getRound(),
                receipt.isMark());
    }

    private void commitEntry(int memberId, @Nullable Entry entry) {
        VoterImage voter = getVoter(memberId);
        long position = voter.commitPosition + 1;
        announcePosition(position, voter.name);
        HistoryNode node = tree.findChosenNode(position, entry);
        if (node == null) {
            throw new Violation(
                    "agreement",
                    "%s commits an entry at position %d that was not chosen".formatted(voter.name, position));
        }

        requireTrue(
                !voter.hasRows || voter.committedNode.equals(node.getParent()),
                "mixed histories",
                "%s applies position %d to the rows of another history",
                voter.name,
                position);
        announceNode(node, voter.name);
        voter.committedNode = node;
        if (position == 1) {
            Placement placement = node.state.getPlacement();
            voter.hasRows &=
                    ((placement.getFullSites() | placement.getPromotedSites()) >> epochs.getSite(memberId) & 1) != 0;
        }
        voter.advanceCommitPosition(position);
    }

    private void countVote(int memberId, long firstPosition) {
        VoterImage voter = getVoter(memberId);
        long epoch = epochs.getVotingEpoch(memberId);
        requireTrue(epoch != 0, "vote of a non-voter", "%s accepts entries, but is not a voter", voter.name);
        Ballot ballot = voter.acceptedBallot;
        // A sync may end after the rollback. No process can count that vote, although the next run repeats its ballot.
        if (voter.tail.values().stream()
                        .anyMatch(entry -> erasedProposalIds.containsEntry(
                                ballot, entry.getState().getHistoryId()))
                && memberId != ballot.getMemberId()
                && voter.tail.values().stream()
                        .noneMatch(entry -> sentProposalIds.containsEntry(
                                ballot, entry.getState().getHistoryId()))) {
            return;
        }
        BallotVotes votes = getVotes(ballot);
        voter.tail
                .tailMap(Math.min(firstPosition, votes.getPosition(memberId) + 1))
                .forEach((position, entry) -> {
                    requireTrue(
                            votes.entries.computeIfAbsent(position, _ -> entry).equals(entry),
                            "agreement",
                            "%s accepts a second entry for position %d in round %d",
                            voter.name,
                            position,
                            ballot.getRound());
                    HistoryNode chosen = tree.findDurableNode(position);
                    // A voter whose epoch precedes a loss may hold a ballot that the others have forgotten.
                    if (chosen != null
                            && chosen.entry != null
                            && chosen.lossCount == epochs.getLossCount()
                            && isInLaterEpoch(memberId)) {
                        requireTrue(
                                BALLOT_ORDER.compare(ballot, chosen.ballot) < 0 || chosen.entry.equals(entry),
                                "agreement",
                                "%s accepts in round %d another entry than round %d chose for position %d",
                                voter.name,
                                ballot.getRound(),
                                chosen.ballot.getRound(),
                                position);
                    }
                });
        votes.positions.computeIfAbsent(memberId, _ -> new HashMap<>()).merge(epoch, voter.lastPosition, Math::max);
        Map<Long, Long> castPositions = votes.castPositions.computeIfAbsent(memberId, _ -> new HashMap<>());
        castVotes
                .computeIfAbsent(memberId, _ -> new ArrayList<>())
                .add(new CastVote(batchSequence, ballot, epoch, castPositions.getOrDefault(epoch, 0L)));
        castPositions.merge(epoch, voter.lastPosition, Math::max);
        commitRule.recordAccept(epochs.getSite(memberId), ballot, voter.lastPosition);
        chooseEntries(memberId, ballot, epochs.computeMajorityPosition(votes.positions));
    }

    /** Adds the entries of {@code ballot} through {@code majorityPosition} to the tree, after a vote of the member. */
    private void chooseEntries(int memberId, Ballot ballot, long majorityPosition) {
        BallotVotes votes = getVotes(ballot);
        if (!votes.entries.containsKey(majorityPosition)) {
            return;
        }
        long basePosition = majorityPosition;
        while (votes.entries.containsKey(basePosition)
                && tree.findChosenNode(basePosition, votes.entries.get(basePosition)) == null) {
            basePosition--;
        }
        long baseId = basePosition == majorityPosition
                ? requireNonNull(votes.entries.get(basePosition)).getState().getHistoryId()
                : requireNonNull(votes.entries.get(basePosition + 1)).getPreviousHistoryId();
        HistoryNode node = getChosenNode(basePosition, baseId, "The next entry");
        List<HistoryNode> addedNodes = new ArrayList<>();
        for (long position = basePosition + 1; position <= majorityPosition; position++) {
            Entry entry = requireNonNull(votes.entries.get(position));
            int lossCount = epochs.getLossCount() - (position <= votes.preLossPosition ? 1 : 0);
            node = new HistoryNode(node, position, entry, entry.getState(), ballot, lossCount);
            addNode(node);
            addedNodes.add(node);
        }
        if (majorityPosition > votes.preLossPosition) {
            durability.extendDurablePath(node, isInLaterEpoch(memberId));
        }
        addedNodes.forEach(onNodeAdded);
    }

    private void addNode(HistoryNode node) {
        requireTrue(
                tree.findNodeById(node.position, node.getHistoryId()) == null,
                "history id",
                "Two states of %s have position %d and id %x",
                groupId,
                node.position,
                node.getHistoryId());
        tree.addNode(node);
    }

    /** Returns whether the member's epoch has started after every permitted loss. */
    private boolean isInLaterEpoch(int memberId) {
        return epochs.getEpochLossCount(memberId) == epochs.getLossCount();
    }

    /** Called after {@link ShardEpochs#recordPermittedLoss}. */
    void permitLoss(PermittedLoss loss) {
        if (loss.cause() != PermittedLoss.Cause.EVICTION) {
            voters.values().forEach(voter -> voter.droppedRowsNode = null);
        }
        loss.survivorSets()
                .forEach(survivorIds -> durability.permitLoss(listVoters(survivorIds), listImages(survivorIds)));
        if (loss.cause() == PermittedLoss.Cause.MEMORY_SNAPSHOT) {
            durability.openFork();
        } else if (loss.cause() == PermittedLoss.Cause.FORCED_START) {
            durability.recordForcedStart();
        }
        loss.rolledBackIncarnations().forEach((memberId, incarnation) -> {
            votesByBallot
                    .keySet()
                    .removeIf(ballot -> ballot.getMemberId() == memberId && ballot.getIncarnation() > incarnation);
            for (Ballot ballot : List.copyOf(sentProposalIds.keySet())) {
                if (ballot.getMemberId() == memberId && ballot.getIncarnation() > incarnation) {
                    erasedProposalIds.putAll(ballot, sentProposalIds.removeAll(ballot));
                }
            }
            // A leader that the member has not contacted may still count the lost votes.
            getVoter(memberId).mayLackVotes = false;
        });
        castVotes.clear();
        for (BallotVotes votes : votesByBallot.values()) {
            votes.preLossPosition = votes.entries.keySet().stream().reduce(0L, Math::max);
            votes.castPositions
                    .values()
                    .forEach(positions ->
                            positions.replaceAll((_, position) -> Math.min(position, tree.getDurableEnd().position)));
        }
        voters.values().forEach(voter -> voter.lostRowsPosition = 0);
        stablePosition = 0;
        commitRule.clearReceipts();
    }

    /** Entries through the stable position may be gone, so a majority must hold rows that include them. The repair of a
     * fork discards the rows of one side. */
    private void checkRetention(int memberId, VoterImage changedVoter) {
        Shard record = epochs.getLatestRecord();
        // After a loss, the latest record may be of a map that the shard's voters no longer have.
        int holderCount = Math.max(
                countRowHolders(record), hasPermittedLoss() ? countRowHolders(epochs.getAdoptedRecord(memberId)) : 0);
        requireTrue(
                holderCount > record.getMemberIdsCount() / 2 || durability.isForkOpen(),
                "retention",
                "After a record of %s, only %d voters hold rows at stablePosition=%d",
                changedVoter.name,
                holderCount,
                stablePosition);
    }

    private int countRowHolders(Shard record) {
        int holderCount = 0;
        for (int site = 0; site < record.getMemberIdsCount(); site++) {
            holderCount += stablePosition == 0 || holdsStableRows(record, site) ? 1 : 0;
        }
        return holderCount;
    }

    /** Until a site's voter has its rows, a retained copy counts for it. A site that has lost a disk is exempt meanwhile. */
    private boolean holdsStableRows(Shard record, int site) {
        int sourceId = ShardRecords.getSourceId(record, site);
        Backfill backfill = ShardRecords.findBackfill(record, site);
        return sourceId == ShardRecords.NO_MEMBER
                || getVoter(sourceId).holdsRowsAt(stablePosition)
                || record.getRetainedMemberIdsList().stream()
                        .anyMatch(
                                id -> epochs.getSite(id) == site && getVoter(id).holdsRowsAt(stablePosition))
                || (backfill != null && epochs.hasLostCopy(backfill));
    }

    /** Called before the member's batch {@code sequence} changes its replica. */
    void saveImage(int memberId, long sequence) {
        batchSequence = sequence;
        earlierImages
                .computeIfAbsent(memberId, _ -> new TreeMap<>())
                .computeIfAbsent(sequence, _ -> getVoter(memberId).copyImage());
    }

    /**
     * Revokes the member's votes in the batches after {@code lastSequence}, which are lost and whose sync no process
     * observed. An unannounced entry stops being chosen if it has a majority with those votes and none without them.
     * Called before {@link #rollBackImage}.
     *
     * @return the entries that are no longer chosen, last first
     */
    List<HistoryNode> revokeUnobservedVotes(int memberId, long lastSequence) {
        long previousMajorityPosition = computeCastMajorityPosition();
        List<CastVote> memberVotes = castVotes.getOrDefault(memberId, List.of());
        while (!memberVotes.isEmpty() && memberVotes.getLast().sequence > lastSequence) {
            CastVote vote = memberVotes.removeLast();
            BallotVotes votes = getVotes(vote.ballot);
            requireNonNull(votes.castPositions.get(memberId)).put(vote.epoch, vote.previousPosition);
            requireNonNull(votes.positions.get(memberId)).merge(vote.epoch, vote.previousPosition, Math::min);
        }
        long retainedPosition = Math.max(tree.findAnnouncedEnd().position, computeCastMajorityPosition());
        List<HistoryNode> revokedNodes = new ArrayList<>();
        while (retainedPosition < tree.getDurableEnd().position
                && previousMajorityPosition >= tree.getDurableEnd().position) {
            revokedNodes.add(tree.removeDurableEnd());
        }
        return revokedNodes;
    }

    /** Returns the highest position that has a majority in any ballot, including withdrawn votes. */
    private long computeCastMajorityPosition() {
        return votesByBallot.values().stream()
                .mapToLong(votes -> epochs.computeMajorityPosition(votes.castPositions))
                .max()
                .orElse(0);
    }

    /** The member's disk has lost the batches after {@code lastSequence}. */
    void rollBackImage(int memberId, long lastSequence) {
        castVotes.getOrDefault(memberId, new ArrayList<>()).removeIf(vote -> vote.sequence > lastSequence);
        SortedMap<Long, VoterImage> lostImages =
                earlierImages.getOrDefault(memberId, new TreeMap<>()).tailMap(lastSequence + 1);
        if (!lostImages.isEmpty()) {
            VoterImage restored = lostImages.firstEntry().getValue();
            restored.lostRowsPosition = Stream.concat(lostImages.values().stream(), Stream.of(getVoter(memberId)))
                    .mapToLong(image -> Math.max(image.lostRowsPosition, image.hasRows ? image.commitPosition : 0))
                    .max()
                    .orElseThrow();
            restored.mayLackVotes = true;
            voters.put(memberId, restored);
            lostImages.clear();
            // Only the stopped process could count its votes for its own ballots, so they choose nothing more.
            withdrawVotes(memberId, ballot -> ballot.getMemberId() == memberId);
        }
    }

    /** Returns an action that gives the member its present replica again, as a disk that lacks votes. */
    Runnable captureImages(int memberId) {
        VoterImage image = voters.containsKey(memberId) ? getVoter(memberId).copyImage() : null;
        NavigableMap<Long, VoterImage> earlier = copyImages(earlierImages.getOrDefault(memberId, new TreeMap<>()));
        return () -> {
            earlierImages.put(memberId, copyImages(earlier));
            if (image != null) {
                VoterImage restored = image.copyImage();
                restored.lostRowsPosition = getVoter(memberId).lostRowsPosition;
                restored.mayLackVotes = true;
                voters.put(memberId, restored);
            }
        };
    }

    private static NavigableMap<Long, VoterImage> copyImages(NavigableMap<Long, VoterImage> images) {
        return new TreeMap<>(Maps.transformValues(images, VoterImage::copyImage));
    }

    /** A vote that a rolled-back member has not got back by the time that it acts again chooses nothing from then on. */
    private void withdrawLostVotes(int memberId) {
        VoterImage voter = getVoter(memberId);
        if (voter.mayLackVotes) {
            voter.mayLackVotes = false;
            withdrawVotes(memberId, _ -> true);
        }
    }

    private void withdrawVotes(int memberId, Predicate<Ballot> ballotFilter) {
        VoterImage voter = getVoter(memberId);
        votesByBallot.forEach((ballot, votes) -> {
            if (ballotFilter.test(ballot)) {
                votes.positions
                        .getOrDefault(memberId, new HashMap<>())
                        .replaceAll((_, position) -> voter.computeHeldPosition(ballot, position));
            }
        });
    }

    /** Returns whether the member durably holds or has marked {@code accept}, or has promised a higher ballot. */
    boolean isHeld(int memberId, LogId accept) {
        VoterImage voter = getVoter(memberId);
        return voter.coversPosition(accept.getBallot(), accept.getPosition())
                || BALLOT_ORDER.compare(voter.promisedBallot, accept.getBallot()) > 0;
    }

    void recordAlteredRows(int memberId) {
        getVoter(memberId).hasAlteredRows = true;
    }

    /** The member has deleted the group's shard. */
    void dropVoter(int memberId) {
        VoterImage dropped = getVoter(memberId);
        voters.remove(memberId);
        checkRetention(memberId, dropped);
    }

    /** Follows the member's present disk as {@code aliasId}. Called before {@link #resetMember}. */
    void addAlias(int memberId, int aliasId) {
        if (voters.containsKey(memberId)) {
            voters.put(aliasId, getVoter(memberId));
            earlierImages.put(aliasId, earlierImages.getOrDefault(memberId, new TreeMap<>()));
            for (BallotVotes votes : votesByBallot.values()) {
                votes.positions.put(aliasId, new HashMap<>(votes.positions.getOrDefault(memberId, Map.of())));
            }
        }
    }

    /** A map that does not know the member's earlier disk has given its id to an empty node. */
    void resetMember(int memberId) {
        voters.remove(memberId);
        earlierImages.remove(memberId);
        castVotes.remove(memberId);
        votesByBallot.keySet().removeIf(ballot -> ballot.getMemberId() == memberId);
    }

    /** Returns the replicas on the disks that exist. */
    List<VoterImage> listReplicas() {
        return listVoters(voters.keySet());
    }

    /** Like {@link #listReplicas}, by member id. */
    Map<Integer, VoterImage> collectReplicas() {
        return Map.copyOf(Maps.filterKeys(voters, epochs::hasDisk));
    }

    private List<VoterImage> listImages(Collection<Integer> memberIds) {
        return memberIds.stream().map(voters::get).filter(Objects::nonNull).toList();
    }

    private List<VoterImage> listVoters(Collection<Integer> memberIds) {
        return listImages(memberIds.stream().filter(epochs::hasDisk).toList());
    }

    private VoterImage getVoter(int memberId) {
        return voters.computeIfAbsent(
                memberId,
                _ -> new VoterImage(
                        "%s at member %d of site %s"
                                .formatted(
                                        groupId,
                                        memberId,
                                        ClusterSettings.Topology.formatSiteName(epochs.getSite(memberId))),
                        tree.getRoot()));
    }

    private BallotVotes getVotes(Ballot ballot) {
        return votesByBallot.computeIfAbsent(ballot, _ -> new BallotVotes());
    }
}

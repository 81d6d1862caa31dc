package io.kopra.core.coordinator;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.BacklogPage;
import io.kopra.core.proto.BacklogRequest;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads the peers' lists of the accepts that this node has missed and that no lease depends on. A group is marked only
 * when its repair can start, so the mark is usually gone before the header is written (journal/catch-up.md).
 */
public final class BacklogReader {
    /** The next page is requested when fewer changes than this are waiting. */
    private static final int PREFETCH_CHANGES = 8_192;

    private static final class Page {
        final long cursor;
        int unmarkedCount;

        Page(long cursor, int unmarkedCount) {
            this.cursor = cursor;
            this.unmarkedCount = unmarkedCount;
        }
    }

    private record WaitingChange(ListedChange change, Page page) {}

    /** The progress through one peer's backlog. */
    private static final class Source {
        final int memberId;
        final ArrayDeque<Page> pages = new ArrayDeque<>();
        final ArrayDeque<WaitingChange> changes = new ArrayDeque<>();
        long receivedCursor;
        long processedCursor;
        long lastSequence;
        long remainingCount;
        long nextRequestNanos;

        Source(int memberId, long receivedCursor) {
            this.memberId = memberId;
            this.receivedCursor = receivedCursor;
            processedCursor = receivedCursor;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final PeerRecords peerRecords;
    private final Map<Integer, Source> sources = new HashMap<>();
    /** The sources that have waiting changes, in round-robin order. */
    private final ArrayDeque<Source> readySources = new ArrayDeque<>();

    private int loadingCount;

    public BacklogReader(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            PeerRecords peerRecords) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.peerRecords = peerRecords;
    }

    /** Notes that the peer's backlog reaches {@code lastSequence}. Each lease reply does, which also retries a request. */
    void recordBacklog(Peer peer, long lastSequence) {
        Source source = getSource(peer);
        source.lastSequence = Math.max(source.lastSequence, lastSequence);
        requestPageIfDue(source);
    }

    private void requestPageIfDue(Source source) {
        if (source.receivedCursor < source.lastSequence
                && source.changes.size() < PREFETCH_CHANGES
                && runtime.getNowNanos() >= source.nextRequestNanos) {
            source.nextRequestNanos =
                    runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
            NodeMessage request = NodeMessage.newBuilder()
                    .setBacklogRequest(BacklogRequest.newBuilder().setCursor(source.receivedCursor))
                    .build();
            messenger.sendToMember(source.memberId, Lane.BULK, request);
        }
    }

    public void handlePage(Peer peer, BacklogPage reply) {
        Source source = getSource(peer);
        if (reply.getRequestCursor() != source.receivedCursor) {
            return;
        }
        source.receivedCursor = reply.getCursor();
        source.remainingCount = reply.getRemainingCount();
        source.nextRequestNanos = 0;
        Page page = new Page(reply.getCursor(), reply.getChangesCount());
        source.pages.add(page);
        if (source.changes.isEmpty() && page.unmarkedCount > 0) {
            readySources.add(source);
        }
        reply.getChangesList().forEach(change -> source.changes.add(new WaitingChange(change, page)));
        advanceCursor(source);
        requestPageIfDue(source);
    }

    public boolean hasWaitingChange() {
        return !readySources.isEmpty();
    }

    /** Returns the number of changes whose replicas are being read from the store. */
    public int getLoadingCount() {
        return loadingCount;
    }

    /** Marks the group of the next waiting change if it is behind, and passes its replica to {@code onProcessed}. */
    public void processChange(Consumer<Replica> onProcessed) {
        Source source = readySources.remove();
        WaitingChange waiting = source.changes.remove();
        if (!source.changes.isEmpty()) {
            readySources.add(source);
        }
        requestPageIfDue(source);
        String groupId = waiting.change().getGroupId();
        if (topology.findVoters(topology.computeShard(groupId)) == null) {
            finishChange(source, waiting.page());
            return;
        }
        loadingCount++;
        replicas.withReplica(groupId, replica -> {
            loadingCount--;
            replicaLog.logListedAccept(replica, waiting.change().getMark());
            finishChange(source, waiting.page());
            onProcessed.accept(replica);
        });
    }

    private void finishChange(Source source, Page page) {
        page.unmarkedCount--;
        advanceCursor(source);
    }

    private void advanceCursor(Source source) {
        if (!source.equals(sources.get(source.memberId))) {
            return;
        }
        while (!source.pages.isEmpty() && source.pages.element().unmarkedCount == 0) {
            source.processedCursor = source.pages.remove().cursor;
            peerRecords.advanceBacklogCursor(source.memberId, source.processedCursor);
        }
    }

    /** Returns whether the marks cover the peer's backlog through {@code sequence}. */
    boolean hasProcessedBacklog(Peer peer, long sequence) {
        return getSource(peer).processedCursor >= sequence;
    }

    /** Returns about how many changes have yet to be processed, and 0 only if no unsuspected peer has announced one. */
    public long countUnprocessedChanges() {
        long count = loadingCount;
        for (Peer peer : topology.getPeers()) {
            Source source = getSource(peer);
            boolean hasMorePages = source.receivedCursor < source.lastSequence && !peer.isSuspected();
            count += source.changes.size() + (hasMorePages ? Math.max(1, source.remainingCount) : 0);
        }
        return count;
    }

    void discardSource(int memberId) {
        sources.remove(memberId);
        readySources.removeIf(source -> source.memberId == memberId);
    }

    private Source getSource(Peer peer) {
        return sources.computeIfAbsent(
                peer.getMemberId(),
                memberId -> new Source(
                        memberId, peerRecords.getDurableRecord(memberId).getBacklogCursor()));
    }
}

package io.kopra.core.paxos;

import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.Replica;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.FieldWriter;
import io.kopra.core.wire.RecordCodec;
import java.util.List;

/** Builds a leader's {@link Accept} messages from its log. */
final class Accepts {
    private final FieldWriter records = new FieldWriter();
    private final int siteCount;

    Accepts(int siteCount) {
        this.siteCount = siteCount;
    }

    /** Returns a message, in no batch, for {@code entries}, which end the leader's log or are about to. */
    Accept createAccept(
            Replica replica,
            long firstPosition,
            List<Entry> entries,
            RecipientSites recipients,
            boolean usesDiskReserve) {
        boolean permitsSkip = reachesWitness(replica, recipients)
                && firstPosition == replica.getStablePosition() + 1
                && firstPosition == replica.getCommitPosition() + 1;
        RecordCodec.writeAccept(records, replica.getGroupId(), replica.getPromisedBallot(), firstPosition, entries);
        return new Accept(
                replica.getGroupId(),
                replica.getPromisedBallot(),
                firstPosition,
                entries,
                replica.getCommitPosition(),
                replica.getStablePosition(),
                recipients.readerSites(),
                recipients.successorSites(),
                recipients.skippedSites(),
                usesDiskReserve,
                permitsSkip ? replica.getState() : null,
                records.takeBytes(),
                Accept.NO_BATCH,
                0);
    }

    private boolean reachesWitness(Replica replica, RecipientSites recipients) {
        return recipients.skippedSites() == 0
                || SiteSets.countSites(recipients.skippedSites() | Placements.getRowSites(replica.getPlacement()))
                        < siteCount;
    }

    /** Collects the readers and successors from the commit position through {@code lastPosition}, and of {@code entries}. */
    static RecipientSites computeRecipients(Replica replica, long lastPosition, List<Entry> entries, int skippedSites) {
        int readerSites = 0;
        int successorSites = 0;
        for (long position = replica.getCommitPosition(); position <= lastPosition + entries.size(); position++) {
            GroupState state = position <= lastPosition
                    ? replica.getStateAt(position)
                    : entries.get((int) (position - lastPosition - 1)).getState();
            readerSites |= state.getPlacement().getReaderSites();
            successorSites |= state.getPlacement().getSuccessorSites();
        }
        return new RecipientSites(readerSites, successorSites, skippedSites);
    }

    static long countBytes(List<Entry> entries) {
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.getSerializedSize();
        }
        return byteCount;
    }
}

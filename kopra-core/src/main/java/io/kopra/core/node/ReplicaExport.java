package io.kopra.core.node;

import io.kopra.core.cluster.Topology;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowView;
import io.kopra.core.transaction.GroupExport;
import java.util.Optional;
import java.util.function.Consumer;

/** A local replica at one position, which another thread reads for a backup. That thread closes {@code rows}. */
public record ReplicaExport(GroupExport export, RowView rows, long clientPosition) {
    /** Passes nothing to {@code onOpened} unless this node has the rows at {@code minClientPosition} or later, and the cut. */
    static void openExport(
            LocalVoter localVoter,
            ReplicaCache replicas,
            String groupId,
            long cutEpoch,
            long minClientPosition,
            Consumer<Optional<ReplicaExport>> onOpened) {
        Topology topology = localVoter.topology();
        if (topology.findVotersIfVoting(topology.computeShard(groupId)) == null) {
            onOpened.accept(Optional.empty());
            return;
        }
        replicas.withReplica(groupId, replica -> {
            // An entry that deletes the before-images reaches this node only after the map that ends the cut.
            boolean hasCut = cutEpoch == 0
                    || cutEpoch == topology.getShardMap().getBackup().getCutEpoch();
            long clientPosition = localVoter.getClientPosition(replica);
            if (!hasCut
                    || localVoter.findVoters(replica) == null
                    || !replica.hasRows()
                    || clientPosition < minClientPosition) {
                onOpened.accept(Optional.empty());
                return;
            }
            RowView rows = replicas.openRowView(replica);
            onOpened.accept(Optional.of(new ReplicaExport(
                    new GroupExport(cutEpoch, replica.getState(), rows.createUncachedReader()), rows, clientPosition)));
        });
    }
}

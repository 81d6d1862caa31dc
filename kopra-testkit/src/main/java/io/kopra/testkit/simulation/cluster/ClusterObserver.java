package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.WalBatch;

/** Sees the nodes from outside. Checkers, coverage counters and traces implement it. */
public interface ClusterObserver {
    /** Called before the network delays or drops the frame. */
    default void onFrameSent(Machine sender, Machine receiver, Frame frame) {}

    default void onFrameDelivered(Machine receiver, Frame frame) {}

    /** Called once for each batch, in order: when it is synced, or else when recovery finds and keeps it. */
    default void onBatchDurable(Machine machine, long sequence, WalBatch records) {}

    /** A recovery has found that the batches after {@code lastSequence} are gone, and their sequences will be used again. */
    default void onBatchesLost(Machine machine, long lastSequence) {}

    /**
     * Called before {@link #onBatchesLost}. If a fault puts the lost batches back, the returned action runs after the loss
     * of those that have replaced them.
     */
    default Runnable captureDiskState(Machine machine) {
        return () -> {};
    }

    /** The machine is about to lose all its data, and its member id. */
    default void onDisksWiped(Machine machine, WipeCause cause) {}

    /** Called before any node can act on the loss. */
    default void onLossPermitted(PermittedLoss loss) {}

    /** An operator has submitted a command that may change the reset tokens of the shard's groups. */
    default void onResetRequested(int shard) {}

    /** Such a command has taken effect, and no read has returned its token yet. */
    default void onResetCommitted(int shard) {}

    /** The node's status says that no peer has the current rows of some group, and the operator is about to act on that. */
    default void onLostRowsReported(Machine machine) {}

    default void onCallSubmitted(Machine machine, Call call) {}

    default void onCallAnswered(Machine machine, Call call, Response response) {}

    /** The execution may never commit. */
    default void onProcedureExecuted(String groupId, long basePosition, ByteString argument, int versionNumber) {}

    /** The process has ended, so its calls get no response. */
    default void onProcessStopped(Machine machine) {}

    /** Describes a fault, a restart or a change of phase. */
    default void onNotice(String description) {}
}

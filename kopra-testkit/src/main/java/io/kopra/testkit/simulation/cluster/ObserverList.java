package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.WalBatch;
import java.util.ArrayList;
import java.util.List;

/** Passes each observation to several observers, in the order of their addition. */
public final class ObserverList implements ClusterObserver {
    private final List<ClusterObserver> observers = new ArrayList<>();

    public void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    @Override
    public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
        observers.forEach(observer -> observer.onFrameSent(sender, receiver, frame));
    }

    @Override
    public void onFrameDelivered(Machine receiver, Frame frame) {
        observers.forEach(observer -> observer.onFrameDelivered(receiver, frame));
    }

    @Override
    public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
        observers.forEach(observer -> observer.onBatchDurable(machine, sequence, records));
    }

    @Override
    public void onBatchesLost(Machine machine, long lastSequence) {
        observers.forEach(observer -> observer.onBatchesLost(machine, lastSequence));
    }

    @Override
    public Runnable captureDiskState(Machine machine) {
        List<Runnable> restoreActions = observers.stream()
                .map(observer -> observer.captureDiskState(machine))
                .toList();
        return () -> restoreActions.forEach(Runnable::run);
    }

    @Override
    public void onDisksWiped(Machine machine, WipeCause cause) {
        observers.forEach(observer -> observer.onDisksWiped(machine, cause));
    }

    @Override
    public void onLossPermitted(PermittedLoss loss) {
        observers.forEach(observer -> observer.onLossPermitted(loss));
    }

    @Override
    public void onResetRequested(int shard) {
        observers.forEach(observer -> observer.onResetRequested(shard));
    }

    @Override
    public void onResetCommitted(int shard) {
        observers.forEach(observer -> observer.onResetCommitted(shard));
    }

    @Override
    public void onLostRowsReported(Machine machine) {
        observers.forEach(observer -> observer.onLostRowsReported(machine));
    }

    @Override
    public void onCallSubmitted(Machine machine, Call call) {
        observers.forEach(observer -> observer.onCallSubmitted(machine, call));
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        observers.forEach(observer -> observer.onCallAnswered(machine, call, response));
    }

    @Override
    public void onProcedureExecuted(String groupId, long basePosition, ByteString argument, int versionNumber) {
        observers.forEach(observer -> observer.onProcedureExecuted(groupId, basePosition, argument, versionNumber));
    }

    @Override
    public void onProcessStopped(Machine machine) {
        observers.forEach(observer -> observer.onProcessStopped(machine));
    }

    @Override
    public void onNotice(String description) {
        observers.forEach(observer -> observer.onNotice(description));
    }
}

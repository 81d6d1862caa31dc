package io.kopra.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.DataLossHandler;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.Network;
import io.kopra.core.environment.RestartException;
import io.kopra.core.environment.Workers;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.UnsupportedVersionException;
import io.kopra.core.node.Node;
import io.kopra.core.proto.Frame;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its recovery to its end: the event loop, and the workers around it. */
final class NodeProcess implements Workers {
    /** Unwinds the stack of a process that was killed between two of its steps. */
    static final class Killed extends Error {
        Killed() {
            super("The process was killed", null, false, false);
        }
    }

    /** Work of the process that may fail on the disk. */
    interface Task {
        void run() throws IOException;
    }

    private static final long MIN_WAKE_NANOS = 5_000;
    private static final long MAX_WAKE_NANOS = 300_000;
    private static final long MAX_SLEEP_NANOS = TimeUnit.HOURS.toNanos(1);

    private final SimulatedCluster cluster;
    private final Machine machine;
    private final Hardware hardware;
    private final Scheduler scheduler;
    private final SeededRandom random;
    private final Queue<Runnable> events = new ArrayDeque<>();
    private @Nullable Node node;
    private boolean isAlive = true;
    private boolean isIterationScheduled;
    private long timerTrueNanos = Long.MAX_VALUE;

    NodeProcess(SimulatedCluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        this.hardware = machine.getHardware();
        this.scheduler = cluster.getScheduler();
        this.random = cluster.getRandom();
    }

    void recoverNode() {
        ClusterSettings settings = cluster.getSettings();
        NodeSettings nodeSettings = new NodeSettings(
                machine.getName(),
                Machine.formatAddress(machine.getName()),
                List.of(),
                machine.getTiming(),
                settings.capacity(),
                settings.readPolicy(),
                machine.getBuild());
        MemoryPool memory = new MemoryPool(settings.capacity());
        memory.getAccount(MemoryUse.UNSENT_FRAMES).addBytes(hardware.isMemoryExhausted ? memory.getMaxBytes() : 0);
        runTask(() -> {
            // As DataDirectory does, before the storage is opened.
            if (hardware.clusterVersion != 0) {
                machine.getBuild().requireVersion(hardware.clusterVersion, "The disk");
            }
            Environment environment = new Environment(
                    hardware.clock,
                    random.splitRandom(),
                    new SimulatedStorage(cluster, machine, this),
                    hardware.watermark,
                    new MachineNetwork(),
                    this,
                    (_, _, onAdmitted, onRefused) -> admitForwardedCall(onAdmitted, onRefused),
                    memory,
                    new MachineDataLossHandler());
            node = new Node(nodeSettings, environment, new SimulatedProcedures(cluster, machine, this));
            scheduleIteration();
        });
    }

    @Override
    public <T> void submitJob(Supplier<T> job, Consumer<T> onResult) {
        scheduleTask(drawWorkerDelayNanos(), hardware.hungWorkers, () -> {
            T result = job.get();
            scheduleTask(
                    cluster.takeJobDelayNanos() + drawWorkerDelayNanos(),
                    () -> postEvent(() -> onResult.accept(result)));
        });
    }

    void postEvent(Runnable event) {
        events.add(event);
        scheduleIteration();
    }

    void postNodeEvent(Consumer<Node> event) {
        postEvent(() -> event.accept(requireNonNull(node)));
    }

    void scheduleTask(long delayNanos, Task task) {
        scheduler.scheduleAfter(delayNanos, () -> runTask(task));
    }

    /** Like {@link #scheduleTask}, but the task then also waits for the end of {@code suspension}. */
    void scheduleTask(long delayNanos, Suspension suspension, Task task) {
        scheduler.scheduleAfter(delayNanos, () -> {
            if (suspension.isSuspended()) {
                suspension.runWhenResumed(() -> scheduleTask(0, suspension, task));
            } else {
                runTask(task);
            }
        });
    }

    void stopTasks() {
        isAlive = false;
    }

    @Nullable
    NodeStatus getStatus() {
        return node == null ? null : node.getStatus();
    }

    @Nullable
    ShardMap getShardMap() {
        return node == null ? null : node.getShardMap();
    }

    Map<String, Long> readCounters() {
        NodeStatus status = getStatus();
        return status == null ? Map.of() : status.getCountersMap();
    }

    private void runTask(Task task) {
        if (!isAlive) {
            return;
        }
        try {
            task.run();
        } catch (Killed _) {
            // The machine has already discarded this process.
        } catch (IOException failure) {
            machine.handleDiskFailure(failure);
        } catch (UncheckedIOException failure) {
            machine.handleDiskFailure(requireNonNull(failure.getCause()));
        } catch (RestartException restart) {
            cluster.getObserver().onNotice("%s restarts: %s".formatted(machine, restart.getMessage()));
            machine.killProcess().run();
        } catch (UnsupportedVersionException refusal) {
            machine.handleUnsupportedVersion(String.valueOf(refusal.getMessage()));
        } catch (DataDamageException damage) {
            machine.getData().handleDataDamage(damage.toString());
        } catch (RuntimeException | InvariantViolationError failure) {
            throw new Violation("node failure", machine + ": " + Throwables.getStackTraceAsString(failure));
        }
    }

    private void scheduleIteration() {
        if (!isIterationScheduled) {
            isIterationScheduled = true;
            scheduleTask(random.nextLong(MIN_WAKE_NANOS, MAX_WAKE_NANOS), hardware.pause, this::runIteration);
        }
    }

    private void runIteration() {
        isIterationScheduled = false;
        for (Runnable event = events.poll(); event != null; event = events.poll()) {
            event.run();
            machine.countStep();
            if (hardware.pause.isSuspended()) {
                scheduleIteration();
                return;
            }
        }
        long dueNanos = requireNonNull(node).finishIteration();
        long nowNanos = hardware.clock.getMonotonicNanos();
        long delayNanos = hardware.clock.computeDelayNanos(Math.clamp(dueNanos, nowNanos, nowNanos + MAX_SLEEP_NANOS));
        long dueTrueNanos = scheduler.getNowNanos() + delayNanos;
        if (dueTrueNanos < timerTrueNanos) {
            timerTrueNanos = dueTrueNanos;
            scheduleTask(delayNanos, () -> fireTimer(dueTrueNanos));
        }
    }

    private void fireTimer(long dueTrueNanos) {
        if (dueTrueNanos == timerTrueNanos) {
            timerTrueNanos = Long.MAX_VALUE;
            scheduleIteration();
        }
    }

    private void admitForwardedCall(Runnable onAdmitted, Runnable onRefused) {
        long delayNanos = hardware.slowLoop.drawDelayNanos(random);
        if (delayNanos == 0) {
            onAdmitted.run();
            return;
        }
        scheduleTask(delayNanos, () -> {
            events.add(random.nextBoolean() ? onAdmitted : onRefused);
            scheduleIteration();
        });
    }

    private long drawWorkerDelayNanos() {
        return random.drawLogUniform(
                        MIN_WAKE_NANOS, cluster.getSettings().latency().maxWorkerNanos())
                + hardware.slowWorkers.drawDelayNanos(random);
    }

    private final class MachineDataLossHandler implements DataLossHandler {
        @Override
        public void accept(String reason) {
            machine.getData().handleDataLoss(reason);
            throw new Killed();
        }

        @Override
        public void handleRemoval(String reason) {
            machine.getData().handleRemoval(reason);
            throw new Killed();
        }
    }

    private final class MachineNetwork implements Network {
        @Override
        public void sendFrame(String address, Lane lane, Frame frame) {
            cluster.sendFrame(machine, address, lane, frame);
        }

        @Override
        public long pollInboundLagNanos() {
            return hardware.slowLoop.getMaxDelayNanos();
        }

        @Override
        public long countQueuedBytes(String address, Lane lane) {
            return cluster.getMachines().stream()
                    .filter(receiver ->
                            Machine.formatAddress(receiver.getName()).equals(address))
                    .mapToLong(receiver -> cluster.getNetwork().countQueuedBytes(machine, receiver, lane))
                    .sum();
        }
    }
}

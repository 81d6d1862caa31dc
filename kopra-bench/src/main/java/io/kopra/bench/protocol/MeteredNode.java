package io.kopra.bench.protocol;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.kopra.api.Procedure;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.clock.SenderClock;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.Network;
import io.kopra.core.environment.Workers;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.node.Node;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.proto.Frame;
import io.kopra.core.read.SimpleRead;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.ReplicaMessage;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node whose events and worker jobs run on the caller's thread, and what they cost. */
final class MeteredNode implements Workers {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final long HEAP_BYTES = 2L << 30;

    final Meter meter = new Meter();
    final Node node;

    /** The clock of this site's client, which sends one batch in each iteration. */
    private final SenderClock clientClock;

    private final Clock clock;
    private ClockEvidence evidence = ClockEvidence.getDefaultInstance();

    private final MemoryStorage storage = new MemoryStorage(count -> meter.walRecordCount += count);
    private final List<SimpleRead> queuedReads = new ArrayList<>();
    private final Map<SimpleRead, Consumer<Response>> readReceivers = new HashMap<>();

    /** The work of clients, which runs after the measurement. */
    private final List<Runnable> clientActions = new ArrayList<>();

    private final List<Frame> sentFrames = new ArrayList<>();
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();

    /** Totals since the last {@link #resetTotals}. */
    static final class Meter {
        long cpuNanos;
        long allocatedBytes;
        long handOffCount;
        long messageCount;
        long walRecordCount;

        void resetTotals() {
            cpuNanos = allocatedBytes = handOffCount = messageCount = walRecordCount = 0;
        }
    }

    MeteredNode(String name, Clock clock, BiConsumer<String, ByteString> transport) {
        Network network = (address, _, frame) -> {
            sentFrames.add(frame);
            transport.accept(address, frame.toByteString());
            // A server encodes into a pooled buffer.
            meter.allocatedBytes -= frame.getSerializedSize();
        };
        Map<String, Procedure> procedures = new HashMap<>();
        ServiceLoader.load(Procedure.class).forEach(procedure -> procedures.put(procedure.getName(), procedure));
        NodeSettings settings = new NodeSettings(
                name,
                name,
                NodeSettings.Timing.DEFAULT,
                NodeSettings.Capacity.computeForHeap(HEAP_BYTES),
                NodeSettings.ReadPolicy.ADAPTIVE);
        Environment environment = new Environment(
                clock,
                new SplittableRandom(name.hashCode()),
                storage,
                new HeapSyncWatermark(),
                network,
                this,
                new MemoryPool(settings.capacity()),
                reason -> {
                    throw new IllegalStateException(reason);
                });
        node = new Node(settings, environment, procedures);
        this.clock = clock;
        clientClock = new SenderClock(clock, Intervals.fromTiming(settings.timing()));
    }

    void queueEvent(Runnable event) {
        events.add(event);
    }

    void queueRequest(Request request, Consumer<Response> onResponse) {
        byte[] encodedRequest = request.toByteArray();
        SimpleRead read = SimpleRead.tryDecodeRequest(encodedRequest, 0, encodedRequest.length);
        if (read == null) {
            events.add(() -> submitRequest(request, onResponse));
        } else {
            queuedReads.add(read);
            readReceivers.put(read, onResponse);
        }
    }

    private void submitRequest(Request request, Consumer<Response> onResponse) {
        node.submitCall(
                Call.newBuilder().setRequest(request).setClockEvidence(evidence).build(), onResponse);
    }

    private void finishReads(List<SimpleRead> reads, List<@Nullable ByteString> responses) {
        for (int index = 0; index < reads.size(); index++) {
            Consumer<Response> receiver = Objects.requireNonNull(readReceivers.remove(reads.get(index)));
            ByteString response = responses.get(index);
            if (response == null) {
                submitRequest(reads.get(index).toRequest(), receiver);
            } else {
                clientActions.add(() -> receiver.accept(StoredMessages.parseMessage(Response.parser(), response)));
            }
        }
    }

    void runIteration() {
        evidence = clientClock.recordMessage(clock.getMonotonicNanos());
        storage.applyBatches(events::add);
        if (!queuedReads.isEmpty()) {
            List<SimpleRead> reads = List.copyOf(queuedReads);
            queuedReads.clear();
            events.add(() -> node.serveSimpleReads(
                    Call.newBuilder().setClockEvidence(evidence).build(), reads, this::finishReads));
        }
        meter.cpuNanos -= THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (Runnable event; (event = events.poll()) != null; ) {
            event.run();
        }
        node.finishIteration();
        meter.allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        meter.cpuNanos += THREADS.getCurrentThreadCpuTime();
        for (Frame frame : sentFrames) {
            meter.messageCount += ReplicaMessage.decodeMessages(frame).size()
                    + BatchNotice.decodeNotices(frame).size()
                    + frame.getNodeMessagesCount();
        }
        sentFrames.clear();
        clientActions.forEach(Runnable::run);
        clientActions.clear();
    }

    @Override
    public <T> void submitJob(Supplier<T> job, Consumer<T> onResult) {
        meter.handOffCount++;
        submitShortJob(job, onResult);
    }

    @Override
    public <T> void submitShortJob(Supplier<T> job, Consumer<T> onResult) {
        T result = job.get();
        events.add(() -> onResult.accept(result));
    }
}

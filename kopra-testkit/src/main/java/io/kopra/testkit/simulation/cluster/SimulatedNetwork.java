package io.kopra.testkit.simulation.cluster;

import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The links between machines. Without rules, each lane of a link delivers every frame once, in order. */
public final class SimulatedNetwork {
    private static final long LOCAL_DELAY_NANOS = 100_000;

    private record Connection(Machine sender, Machine receiver, Lane lane) {}

    private final Scheduler scheduler;
    private final SeededRandom random;
    private final ClusterObserver observer;
    private final long[][] oneWayNanos;
    private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
    private final List<LinkRule> rules = new ArrayList<>();
    private final Map<Connection, Long> sendEndNanos = new HashMap<>();
    private final Map<Connection, Long> resetNanos = new HashMap<>();
    private final NoticeExpander expander = new NoticeExpander();
    private long bytesPerSecond = Long.MAX_VALUE;

    SimulatedNetwork(ClusterSettings settings, Scheduler scheduler, SeededRandom random, ClusterObserver observer) {
        this.scheduler = scheduler;
        this.random = random;
        this.observer = observer;
        int siteCount = settings.topology().getSiteCount();
        long maxOneWayNanos = settings.latency().maxRoundTripNanos() / 2;
        oneWayNanos = new long[siteCount][siteCount];
        for (int site = 0; site < siteCount; site++) {
            oneWayNanos[site][site] = LOCAL_DELAY_NANOS;
            for (int other = 0; other < site; other++) {
                oneWayNanos[site][other] = random.nextLong(maxOneWayNanos / 3, maxOneWayNanos);
                oneWayNanos[other][site] = oneWayNanos[site][other];
            }
        }
    }

    public NoticeExpander getExpander() {
        return expander;
    }

    /** Applies {@code rule} until the returned action runs. */
    public Runnable addRule(LinkRule rule) {
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    /** Discards the frames in transit between {@code machines}, as when the processes at both ends have stopped. */
    public void resetConnections(Collection<Machine> machines) {
        for (Connection connection : lastArrivalNanos.keySet()) {
            if (machines.contains(connection.sender) && machines.contains(connection.receiver)) {
                resetNanos.put(connection, scheduler.getNowNanos());
            }
        }
    }

    /** Limits each lane of each link, so that a frame waits for those before it in its lane. */
    public void limitBandwidth(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public void setRoundTrip(int site, int otherSite, long roundTripNanos) {
        oneWayNanos[site][otherSite] = roundTripNanos / 2;
        oneWayNanos[otherSite][site] = roundTripNanos / 2;
    }

    /** Returns a one-way delay between two sites, with up to a tenth of jitter. */
    public long drawDelayNanos(int fromSite, int toSite) {
        long delayNanos = oneWayNanos[fromSite][toSite];
        return delayNanos + random.nextLong(delayNanos / 10);
    }

    /** Returns the size of the frames that wait for the bandwidth of a lane. */
    long countQueuedBytes(Machine sender, Machine receiver, Lane lane) {
        long waitNanos =
                sendEndNanos.getOrDefault(new Connection(sender, receiver, lane), 0L) - scheduler.getNowNanos();
        return (long) (Math.max(0, waitNanos) / 1e9 * bytesPerSecond);
    }

    void sendFrame(Machine sender, Machine receiver, Lane lane, Frame sentFrame) {
        expander.recordAccepts(sentFrame);
        observer.onFrameSent(sender, receiver, sentFrame);
        Transmission transmission = new Transmission(sender, receiver, expander, sentFrame);
        rules.forEach(rule -> rule.applyRule(transmission));
        long nowNanos = scheduler.getNowNanos();
        Connection connection = new Connection(sender, receiver, lane);
        long sentNanos = Math.max(nowNanos, sendEndNanos.getOrDefault(connection, 0L))
                + TimeUnit.SECONDS.toNanos(sentFrame.getSerializedSize()) / bytesPerSecond;
        sendEndNanos.put(connection, sentNanos);
        long earliestNanos = sentNanos + drawDelayNanos(sender.getSite(), receiver.getSite());
        long delayNanos = lastArrivalNanos.merge(connection, earliestNanos, Math::max) - nowNanos;
        Frame frame = transmission.getFrame();
        for (int copy = 0; copy < transmission.getCopyCount(); copy++) {
            // A duplicate arrives after the delay; a single frame is the one that waits.
            boolean isLastCopy = copy == transmission.getCopyCount() - 1;
            scheduler.scheduleAfter(delayNanos + (isLastCopy ? transmission.getExtraDelayNanos() : 0), () -> {
                if (nowNanos > resetNanos.getOrDefault(connection, -1L)) {
                    receiver.deliverFrame(frame);
                }
            });
        }
    }
}

package io.kopra.testkit.simulation.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.storage.wal.WalFile;
import io.kopra.storage.wal.WalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The shape of a simulated cluster, the settings of its nodes, and the speed of its hardware. */
public record ClusterSettings(
        Topology topology, Timing timing, Capacity capacity, ReadPolicy readPolicy, WalSettings wal, Latency latency) {
    /**
     * Sites are named {@code a} to {@code e}, and nodes {@code a1}, {@code a2} and so on.
     *
     * @param nodeCounts by site index
     * @param witnessOnlySites a bit mask by site index
     */
    public record Topology(List<Integer> nodeCounts, int witnessOnlySites, int shardCount) {
        public static String formatSiteName(int site) {
            return Character.toString('a' + site);
        }

        public int getSiteCount() {
            return nodeCounts.size();
        }

        public int getMajority() {
            return getSiteCount() / 2 + 1;
        }

        public List<Integer> listSites() {
            return IntStream.range(0, getSiteCount()).boxed().toList();
        }

        public boolean isWitnessOnly(int site) {
            return (witnessOnlySites >> site & 1) != 0;
        }

        ShardMap createShardMap() {
            List<Site> sites = new ArrayList<>();
            List<Member> nodes = new ArrayList<>();
            for (int site : listSites()) {
                sites.add(Site.newBuilder()
                        .setName(formatSiteName(site))
                        .setIsWitnessOnly(isWitnessOnly(site))
                        .build());
                for (int number = 1; number <= nodeCounts.get(site); number++) {
                    String name = formatSiteName(site) + number;
                    nodes.add(Member.newBuilder()
                            .setNodeName(name)
                            .setSite(site)
                            .setAddress(Machine.formatAddress(name))
                            .build());
                }
            }
            return ShardMaps.createShardMap("simulation", sites, nodes, shardCount);
        }
    }

    /**
     * Upper bounds on the delays of healthy hardware.
     *
     * @param maxRoundTripNanos each pair of sites has a fixed round trip between a third of this and this
     */
    public record Latency(long maxRoundTripNanos, long maxSyncNanos, long maxApplyNanos, long maxWorkerNanos) {}

    public long getLeaseNanos() {
        return timing.leaseDuration().toNanos();
    }

    /** Below the default, so that transaction ids expire in short runs. */
    private static final int IDS_PER_FLOOR_RISE = 32;

    /** Returns settings that make eviction, spilling and WAL recycling frequent in most runs. */
    public static ClusterSettings drawSettings(SeededRandom random) {
        long leaseMillis = random.drawElement(List.of(500L, 1_000L, 2_000L, 2_000L));
        Duration lease = Duration.ofMillis(leaseMillis);
        Timing timing = new Timing(
                lease,
                random.drawElement(List.of(0.001, 0.01, 0.05)),
                lease.dividedBy(2),
                lease.multipliedBy(random.drawElement(List.of(2, 5, 1_000))),
                random.drawChance(0.3) ? lease.multipliedBy(5) : Timing.DEFAULT.replacementDelay(),
                lease.multipliedBy(random.drawElement(List.of(2, 10, 300))),
                random.drawChance(0.2) ? lease.multipliedBy(4) : Timing.DEFAULT.scrubInterval());
        Capacity capacity = new Capacity(
                (int) random.drawLogUniform(1, 40),
                random.drawLogUniform(64 << 10, 16 << 20),
                random.drawLogUniform(512, 1 << 20),
                (int) random.drawLogUniform(2 << 10, 256 << 10),
                random.drawElement(List.of(2, 3, Capacity.DEFAULT_RELAY_COUNT, Capacity.DEFAULT_RELAY_COUNT)),
                IDS_PER_FLOOR_RISE);
        int maxSegmentBytes = WalFile.BLOCK_BYTES << random.nextInt(2, 6);
        WalSettings wal = new WalSettings(2 * WalFile.BLOCK_BYTES, maxSegmentBytes, 4L * maxSegmentBytes);
        long leaseNanos = lease.toNanos();
        Latency latency = new Latency(
                random.drawLogUniform(leaseNanos / 200, leaseNanos / 10),
                random.drawLogUniform(200_000, leaseNanos / 50),
                random.drawLogUniform(100_000, leaseNanos / 20),
                random.drawLogUniform(100_000, leaseNanos / 50));
        ReadPolicy readPolicy = random.drawChance(0.1) ? ReadPolicy.QUORUM : ReadPolicy.ADAPTIVE;
        return new ClusterSettings(drawTopology(random), timing, capacity, readPolicy, wal, latency);
    }

    /** Returns these settings with two nodes in each site, so that half of the shards share no voter with the others. */
    public ClusterSettings createWithDisjointVoters() {
        Topology paired = new Topology(
                Collections.nCopies(topology.getSiteCount(), 2),
                topology.witnessOnlySites,
                Math.max(2, topology.shardCount));
        return new ClusterSettings(paired, timing, capacity, readPolicy, wal, latency);
    }

    private static Topology drawTopology(SeededRandom random) {
        int siteCount = random.drawChance(0.04) ? 1 : random.drawElement(List.of(3, 5));
        int maxNodeCount = random.drawElement(List.of(1, 1, 1, 1, 2, 3));
        List<Integer> nodeCounts = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            nodeCounts.add(random.nextInt(1, maxNodeCount + 1));
        }
        int witnessOnlySites = 0;
        for (int i = 0; i < siteCount / 2; i++) {
            witnessOnlySites |= random.drawChance(0.2) ? 1 << random.nextInt(siteCount) : 0;
        }
        int shardCount = random.nextInt(maxNodeCount, 7);
        return new Topology(
                nodeCounts,
                witnessOnlySites,
                random.drawChance(0.15) ? (int) random.drawLogUniform(7, 130) : shardCount);
    }
}

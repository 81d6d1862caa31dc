package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.Shards;
import io.kopra.cli.admin.ClusterInitializer;
import io.kopra.cli.framework.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sites and nodes of a local cluster.
 *
 * @param nodesPerSite at creation
 * @param addedNodeNames the spare slots that have become nodes since then
 */
record Topology(
        int siteCount, int nodesPerSite, Set<String> witnessOnlySites, int shardCount, List<String> addedNodeNames) {
    static final List<String> SITE_NAMES = List.of("a", "b", "c", "d", "e");

    private static final int MAX_NODES_PER_SITE = 100;

    /** A running node cannot learn a new dial address, so the ports of nodes that may be added are assigned at once. */
    private static final int SPARE_SLOTS_PER_SITE = 2;

    static Topology createTopology(ClusterOptions options) {
        int siteCount = Objects.requireNonNullElse(options.siteCount, SITE_NAMES.size());
        int nodesPerSite = Objects.requireNonNullElse(options.nodesPerSite, 1);
        int shardCount = Objects.requireNonNullElse(options.shardCount, Shards.DEFAULT_SHARD_COUNT);
        checkArgument(List.of(1, 3, 5).contains(siteCount), "--sites must be 1, 3 or 5, but is %s", siteCount);
        checkArgument(
                nodesPerSite >= 1 && nodesPerSite <= MAX_NODES_PER_SITE,
                "--nodes-per-site must be from 1 to %s, but is %s",
                MAX_NODES_PER_SITE,
                nodesPerSite);
        checkArgument(
                shardCount >= nodesPerSite && shardCount <= ClusterInitializer.Layout.MAX_SHARD_COUNT,
                "--shards must be from %s to %s, but is %s",
                nodesPerSite,
                ClusterInitializer.Layout.MAX_SHARD_COUNT,
                shardCount);
        Set<String> witnessOnlySites = new TreeSet<>(Objects.requireNonNullElse(options.witnessOnlySites, List.of()));
        checkArgument(
                witnessOnlySites.size() <= siteCount / 2,
                "--witness-only must name a minority of the %s sites, but names %s",
                siteCount,
                witnessOnlySites);
        Topology topology = new Topology(siteCount, nodesPerSite, witnessOnlySites, shardCount, List.of());
        witnessOnlySites.forEach(topology::requireSite);
        return topology;
    }

    /** Refuses options that contradict this existing topology. */
    void requireCompatibleOptions(ClusterOptions options) {
        requireSameValue("--sites", options.siteCount, siteCount);
        requireSameValue("--nodes-per-site", options.nodesPerSite, nodesPerSite);
        requireSameValue("--shards", options.shardCount, shardCount);
        requireSameValue(
                "--witness-only",
                options.witnessOnlySites == null ? null : Set.copyOf(options.witnessOnlySites),
                witnessOnlySites);
    }

    static void requireSameValue(String optionName, @Nullable Object requestedValue, Object existingValue) {
        if (requestedValue != null && !requestedValue.equals(existingValue)) {
            throw new CommandException(
                    "CLUSTER_MISMATCH",
                    "The directory holds a cluster with %s %s, which cannot change to %s"
                            .formatted(optionName, existingValue, requestedValue));
        }
    }

    List<String> getSiteNames() {
        return SITE_NAMES.subList(0, siteCount);
    }

    /** Returns the nodes and the spare slots, by site. */
    List<LocalNode> getSlots() {
        List<LocalNode> slots = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            for (int index = 0; index < nodesPerSite + SPARE_SLOTS_PER_SITE; index++) {
                String siteName = SITE_NAMES.get(site);
                slots.add(new LocalNode(siteName + (index + 1), siteName, index * siteCount + site));
            }
        }
        return slots;
    }

    /** Returns the members of the first shard map. */
    List<LocalNode> getInitialNodes() {
        return getSlots().stream().filter(this::isInitialNode).toList();
    }

    List<LocalNode> getNodes() {
        return getSlots().stream()
                .filter(slot -> isInitialNode(slot) || addedNodeNames.contains(slot.name()))
                .toList();
    }

    /** Returns the nodes that {@code targets} name; a target is a site or a node. */
    List<LocalNode> resolveTargets(List<String> targets) {
        List<String> nodeNames = getNodes().stream().map(LocalNode::name).toList();
        for (String target : targets) {
            checkArgument(
                    getSiteNames().contains(target) || nodeNames.contains(target),
                    "Unknown target '%s'; the sites are %s and the nodes are %s",
                    target,
                    getSiteNames(),
                    nodeNames);
        }
        return getNodes().stream()
                .filter(node -> targets.contains(node.site()) || targets.contains(node.name()))
                .toList();
    }

    LocalNode findSpareSlot(String site) {
        requireSite(site);
        List<LocalNode> nodes = getNodes();
        return getSlots().stream()
                .filter(slot -> slot.site().equals(site) && !nodes.contains(slot))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "LIMIT_EXCEEDED",
                        "A local cluster can add at most %d nodes to site %s".formatted(SPARE_SLOTS_PER_SITE, site)));
    }

    Topology withAddedNode(LocalNode node) {
        List<String> names = new ArrayList<>(addedNodeNames);
        names.add(node.name());
        return new Topology(siteCount, nodesPerSite, witnessOnlySites, shardCount, names);
    }

    void requireSite(String site) {
        checkArgument(getSiteNames().contains(site), "Unknown site '%s'; the sites are %s", site, getSiteNames());
    }

    private boolean isInitialNode(LocalNode slot) {
        return slot.slot() < nodesPerSite * siteCount;
    }
}

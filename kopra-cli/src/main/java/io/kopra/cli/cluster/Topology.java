package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.Shards;
import io.kopra.cli.admin.ClusterInitializer;
import io.kopra.cli.framework.CommandException;
import io.kopra.core.model.MemberNames;
import io.kopra.server.config.NodeMembers;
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
 * @param membersPerNode 0, which means 1, in the files of release 0.5.0
 * @param addedNodeNames the spare slots that have become nodes since then
 */
record Topology(
        int siteCount,
        int nodesPerSite,
        int membersPerNode,
        Set<String> witnessOnlySites,
        int shardCount,
        List<String> addedNodeNames) {
    static final List<String> SITE_NAMES = List.of("a", "b", "c", "d", "e");

    private static final int MAX_NODES_PER_SITE = 100;

    /** A running node cannot learn a new dial address, so the ports of nodes that may be added are assigned at once. */
    private static final int SPARE_SLOTS_PER_SITE = 2;

    private static final int PROCESSORS_PER_MEMBER = 3;
    private static final int MAX_DEFAULT_MEMBER_COUNT = 4;
    private static final int MIN_DEFAULT_MEMBER_MEMORY_MIB = 1024;

    Topology {
        membersPerNode = Math.max(1, membersPerNode);
    }

    static int chooseMemberCount(ClusterOptions options, int nodeCount, int processorCount) {
        if (options.membersPerNode != null) {
            checkArgument(
                    options.membersPerNode >= 1 && options.membersPerNode <= NodeMembers.MAX_MEMBER_COUNT,
                    "--members-per-node must be from 1 to %s, but is %s",
                    NodeMembers.MAX_MEMBER_COUNT,
                    options.membersPerNode);
            return options.membersPerNode;
        }
        if (!options.fillsMachine || processorCount < NodeMembers.MIN_DIVIDED_PROCESSORS) {
            return 1;
        }
        int count = processorCount / nodeCount / PROCESSORS_PER_MEMBER;
        if (options.nodeMemoryMib != null && options.nodeMemoryMib > 0) {
            count = Math.min(count, options.nodeMemoryMib / MIN_DEFAULT_MEMBER_MEMORY_MIB);
        }
        return Math.clamp(count, 1, MAX_DEFAULT_MEMBER_COUNT);
    }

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
        int membersPerNode = chooseMemberCount(
                options, siteCount * nodesPerSite, Runtime.getRuntime().availableProcessors());
        checkArgument(
                shardCount >= nodesPerSite * membersPerNode && shardCount <= ClusterInitializer.Layout.MAX_SHARD_COUNT,
                "--shards must be from %s to %s, but is %s",
                nodesPerSite * membersPerNode,
                ClusterInitializer.Layout.MAX_SHARD_COUNT,
                shardCount);
        Set<String> witnessOnlySites = new TreeSet<>(Objects.requireNonNullElse(options.witnessOnlySites, List.of()));
        checkArgument(
                witnessOnlySites.size() <= siteCount / 2,
                "--witness-only must name a minority of the %s sites, but names %s",
                siteCount,
                witnessOnlySites);
        Topology topology =
                new Topology(siteCount, nodesPerSite, membersPerNode, witnessOnlySites, shardCount, List.of());
        witnessOnlySites.forEach(topology::requireSite);
        return topology;
    }

    /** Refuses options that contradict this existing topology. */
    void requireCompatibleOptions(ClusterOptions options) {
        requireSameValue("--sites", options.siteCount, siteCount);
        requireSameValue("--nodes-per-site", options.nodesPerSite, nodesPerSite);
        requireSameValue("--members-per-node", options.membersPerNode, membersPerNode);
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

    /** Returns a slot for each member of the nodes and the spare nodes, by site. */
    List<LocalNode> getSlots() {
        List<LocalNode> slots = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            for (int index = 0; index < nodesPerSite + SPARE_SLOTS_PER_SITE; index++) {
                String siteName = SITE_NAMES.get(site);
                int slot = (index * siteCount + site) * membersPerNode;
                for (String memberName : MemberNames.listNames(siteName + (index + 1), membersPerNode)) {
                    slots.add(new LocalNode(memberName, siteName, slot++));
                }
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
                .filter(slot -> isInitialNode(slot) || addedNodeNames.contains(slot.getNodeName()))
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
                .filter(node -> targets.contains(node.site())
                        || targets.contains(node.getNodeName())
                        || targets.contains(node.name()))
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
        return new Topology(siteCount, nodesPerSite, membersPerNode, witnessOnlySites, shardCount, names);
    }

    int getMemberIndex(LocalNode member) {
        return member.slot() % membersPerNode;
    }

    void requireSite(String site) {
        checkArgument(getSiteNames().contains(site), "Unknown site '%s'; the sites are %s", site, getSiteNames());
    }

    private boolean isInitialNode(LocalNode slot) {
        return slot.slot() < nodesPerSite * siteCount * membersPerNode;
    }
}

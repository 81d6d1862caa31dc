package io.kopra.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.kopra.core.model.MemberNames;
import io.kopra.storage.MemberDirectories;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Divides a node into members, each of which is a process with one event loop (journal/several-members.md). */
public final class NodeMembers {
    public static final int MAX_MEMBER_COUNT = 16;

    /** A smaller machine runs one member. */
    public static final int MIN_DIVIDED_PROCESSORS = 16;

    private static final int PROCESSORS_PER_MEMBER = 4;
    private static final long MEMORY_BYTES_PER_MEMBER = 4L << 30;
    private static final int MAX_PORT = 65_535;
    private static final long MIN_STORAGE_MEMORY_BYTES = 16 << 20;

    private NodeMembers() {}

    /** Returns the configured count, or else that of the existing data, or else the default for the machine. */
    public static int chooseMemberCount(NodeConfig config, int processorCount, long memoryBytes) throws IOException {
        if (config.members().count() > 0) {
            return config.members().count();
        }
        // A node on loopback shares its machine with the rest of its cluster.
        boolean isDivided = processorCount >= MIN_DIVIDED_PROCESSORS
                && !hasLoopbackHost(config.network().address());
        long defaultCount = Math.min(processorCount / PROCESSORS_PER_MEMBER, memoryBytes / MEMORY_BYTES_PER_MEMBER);
        return MemberDirectories.readMemberCount(config.storage().dataDirectory())
                .orElse(isDivided ? Math.clamp(defaultCount, 1, MAX_MEMBER_COUNT) : 1);
    }

    public static boolean hasLoopbackHost(String address) {
        String host = HostAndPort.fromString(address).getHost();
        return host.equals("localhost")
                || (InetAddresses.isInetAddress(host)
                        && InetAddresses.forString(host).isLoopbackAddress());
    }

    /** Returns the configuration of one member of {@code node}, whose member count must be set. */
    public static NodeConfig selectMember(NodeConfig node, int memberIndex) {
        int count = node.members().count();
        checkArgument(
                memberIndex >= 0 && memberIndex < count,
                "--member-index must be from 0 to %s, but is %s",
                count - 1,
                memberIndex);
        if (count == 1) {
            return node;
        }
        NodeConfig.NetworkConfig network = node.network();
        int portOffset = memberIndex * node.members().portStep();
        long memoryBytes = node.storage().memoryBytes();
        return node.toBuilder(
                        MemberNames.formatName(node.nodeName(), memberIndex),
                        addToPort(network.address(), portOffset),
                        MemberDirectories.resolveMember(node.storage().dataDirectory(), memberIndex))
                .setPreviousAddress(
                        network.previousAddress().isEmpty() ? "" : addToPort(network.previousAddress(), portOffset))
                .setListenAddress(addToPort(network.listenAddress(), portOffset))
                .setMetricsAddress(Optional.ofNullable(network.metricsAddress())
                        .map(address -> addToPort(address, portOffset))
                        .orElse(null))
                .setStorageMemoryBytes(memoryBytes == 0 ? 0 : Math.max(MIN_STORAGE_MEMORY_BYTES, memoryBytes / count))
                .build();
    }

    /** Returns the addresses of the node's other members if {@code member} is its first, and otherwise none. */
    public static List<String> listSiblingAddresses(NodeConfig member) {
        boolean isFirst = MemberNames.getNodeName(member.nodeName()).equals(member.nodeName());
        return IntStream.range(1, isFirst ? member.members().count() : 0)
                .mapToObj(index -> addToPort(
                        member.network().address(), index * member.members().portStep()))
                .toList();
    }

    private static String addToPort(String address, int portOffset) {
        HostAndPort parsed = HostAndPort.fromString(address);
        checkArgument(
                parsed.getPort() + portOffset <= MAX_PORT,
                "The port of %s plus %s exceeds %s; lower it, member_port_step or member_count",
                address,
                portOffset,
                MAX_PORT);
        return HostAndPort.fromParts(parsed.getHost(), parsed.getPort() + portOffset)
                .toString();
    }
}

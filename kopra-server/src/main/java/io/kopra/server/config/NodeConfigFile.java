package io.kopra.server.config;

import com.google.common.base.Enums;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.config.YamlNode;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The YAML form of a {@link NodeConfig}. */
final class NodeConfigFile {
    private static final int MIB_SHIFT = 20;
    private static final long MAX_MIB = 1L << 30;
    private static final long MAX_SECONDS = Duration.ofDays(3650).toSeconds();
    private static final double PARTS_PER_MILLION = 1e6;

    private NodeConfigFile() {}

    static NodeConfig readConfig(Path file) {
        YamlNode root = YamlNode.loadFile(file)
                .checkKeys(
                        "node_name",
                        "address",
                        "previous_address",
                        "listen_address",
                        "data_directory",
                        "tls",
                        "insecure",
                        "dial_addresses",
                        "metrics_address",
                        "procedure_jars",
                        "storage_memory_mib",
                        "disk_reserve_mib",
                        "direct_io",
                        "io_thread_count",
                        "member_count",
                        "member_port_step",
                        "pinned_cpus", // Has no effect.
                        "iteration_interval_micros",
                        "read_policy",
                        "trust_local_clocks",
                        "timing");
        NodeConfig.Builder builder = NodeConfig.newBuilder(
                        root.getChild("node_name").asString(),
                        root.getChild("address").asAddress(),
                        root.getChild("data_directory").asPath())
                .setTls(TlsFiles.parseSecurity(root));
        root.findChild("previous_address").map(YamlNode::asAddress).ifPresent(builder::setPreviousAddress);
        root.findChild("listen_address").map(YamlNode::asAddress).ifPresent(builder::setListenAddress);
        root.findChild("dial_addresses").map(NodeConfigFile::parseDialAddresses).ifPresent(builder::setDialAddresses);
        root.findChild("metrics_address").map(YamlNode::asAddress).ifPresent(builder::setMetricsAddress);
        root.findChild("procedure_jars")
                .map(jars -> jars.asList().stream().map(YamlNode::asPath).toList())
                .ifPresent(builder::setProcedureJars);
        findLong(root, "storage_memory_mib", 16, MAX_MIB)
                .ifPresent(mib -> builder.setStorageMemoryBytes(mib << MIB_SHIFT));
        findLong(root, "disk_reserve_mib", 0, MAX_MIB).ifPresent(mib -> builder.setDiskReserveBytes(mib << MIB_SHIFT));
        root.findChild("direct_io").map(YamlNode::asBoolean).ifPresent(builder::setUsesDirectIo);
        findLong(root, "io_thread_count", 1, 64).map(Long::intValue).ifPresent(builder::setIoThreadCount);
        findLong(root, "iteration_interval_micros", 0, 20_000)
                .ifPresent(micros -> builder.setIterationInterval(Duration.of(micros, ChronoUnit.MICROS)));
        root.findChild("read_policy").map(NodeConfigFile::parseReadPolicy).ifPresent(builder::setReadPolicy);
        root.findChild("trust_local_clocks").map(YamlNode::asBoolean).ifPresent(builder::setTrustsLocalClocks);
        root.findChild("timing").map(NodeConfigFile::parseTiming).ifPresent(builder::setTiming);
        NodeConfig.MembersConfig defaults = NodeConfig.MembersConfig.DEFAULT;
        return builder.setMembers(new NodeConfig.MembersConfig(
                        findLong(root, "member_count", 1, NodeMembers.MAX_MEMBER_COUNT)
                                .map(Long::intValue)
                                .orElse(defaults.count()),
                        findLong(root, "member_port_step", 1, 10_000)
                                .map(Long::intValue)
                                .orElse(defaults.portStep())))
                .build();
    }

    /** Omits the keys that have their default value, so that the node follows the defaults of later releases. */
    static void writeConfig(Path file, NodeConfig config) throws IOException {
        NodeConfig defaults = NodeConfig.newBuilder(
                        config.nodeName(),
                        config.network().address(),
                        config.storage().dataDirectory())
                .build();
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("node_name", config.nodeName());
        values.put("address", config.network().address());
        values.put("data_directory", YamlNode.formatPath(file, config.storage().dataDirectory()));
        values.putAll(TlsFiles.formatSecurity(file, config.network().tls()));
        Map<String, Object> optionalValues = formatOptionalValues(file, config);
        optionalValues.entrySet().removeAll(formatOptionalValues(file, defaults).entrySet());
        values.putAll(optionalValues);
        YamlNode.writeFile(file, values);
    }

    private static Map<String, Object> formatOptionalValues(Path file, NodeConfig config) {
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("previous_address", config.network().previousAddress());
        values.put("listen_address", config.network().listenAddress());
        values.put("dial_addresses", config.network().dialAddresses());
        Optional.ofNullable(config.network().metricsAddress())
                .ifPresent(address -> values.put("metrics_address", address));
        values.put(
                "procedure_jars",
                config.procedureJars().stream()
                        .map(jar -> YamlNode.formatPath(file, jar))
                        .toList());
        values.put("storage_memory_mib", config.storage().memoryBytes() >> MIB_SHIFT);
        values.put("disk_reserve_mib", config.storage().diskReserveBytes() >> MIB_SHIFT);
        values.put("direct_io", config.storage().usesDirectIo());
        values.put("member_count", config.members().count());
        values.put("member_port_step", config.members().portStep());
        values.put("io_thread_count", config.network().ioThreadCount());
        values.put(
                "iteration_interval_micros",
                config.protocol().iterationInterval().toNanos() / 1000);
        values.put("read_policy", config.protocol().readPolicy().name().toLowerCase(Locale.ROOT));
        values.put("trust_local_clocks", config.protocol().trustsLocalClocks());
        values.put("timing", formatTiming(config.protocol().timing()));
        return values;
    }

    private static Map<String, Long> formatTiming(Timing timing) {
        Map<String, Long> values = new LinkedHashMap<>();
        values.put("lease_duration_millis", timing.leaseDuration().toMillis());
        values.put("max_clock_drift_ppm", Math.round(timing.maxClockDrift() * PARTS_PER_MILLION));
        values.put("procedure_timeout_millis", timing.procedureTimeout().toMillis());
        values.put("promotion_delay_seconds", timing.promotionDelay().toSeconds());
        values.put("replacement_delay_seconds", timing.replacementDelay().toSeconds());
        values.put("deduplication_window_seconds", timing.deduplicationWindow().toSeconds());
        values.put("scrub_interval_seconds", timing.scrubInterval().toSeconds());
        return values;
    }

    private static Timing parseTiming(YamlNode node) {
        Timing defaults = Timing.DEFAULT;
        node.checkKeys(formatTiming(defaults).keySet().toArray(String[]::new));
        return new Timing(
                findLong(node, "lease_duration_millis", 100, 60_000)
                        .map(Duration::ofMillis)
                        .orElse(defaults.leaseDuration()),
                findLong(node, "max_clock_drift_ppm", 1, 100_000)
                        .map(parts -> parts / PARTS_PER_MILLION)
                        .orElse(defaults.maxClockDrift()),
                findLong(node, "procedure_timeout_millis", 1, 60_000)
                        .map(Duration::ofMillis)
                        .orElse(defaults.procedureTimeout()),
                findSeconds(node, "promotion_delay_seconds").orElse(defaults.promotionDelay()),
                findSeconds(node, "replacement_delay_seconds").orElse(defaults.replacementDelay()),
                findSeconds(node, "deduplication_window_seconds").orElse(defaults.deduplicationWindow()),
                findSeconds(node, "scrub_interval_seconds").orElse(defaults.scrubInterval()));
    }

    private static Map<String, String> parseDialAddresses(YamlNode node) {
        Map<String, String> targets = new LinkedHashMap<>();
        node.asMap().forEach((address, target) -> targets.put(target.checkAddress(address), target.asAddress()));
        return targets;
    }

    private static ReadPolicy parseReadPolicy(YamlNode node) {
        return Enums.getIfPresent(ReadPolicy.class, node.asString().toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(
                        () -> node.createException("expected adaptive or quorum, found '" + node.asString() + "'"));
    }

    private static Optional<Duration> findSeconds(YamlNode parent, String key) {
        return findLong(parent, key, 1, MAX_SECONDS).map(Duration::ofSeconds);
    }

    private static Optional<Long> findLong(YamlNode parent, String key, long minValue, long maxValue) {
        return parent.findChild(key).map(node -> node.asLong(minValue, maxValue));
    }
}

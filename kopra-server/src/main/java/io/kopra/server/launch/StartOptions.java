package io.kopra.server.launch;

import io.kopra.client.config.ConfigException;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import java.io.IOException;
import java.nio.file.Path;

/** Sizes the JVMs of {@code kopra start}, whose members have the machine to themselves. */
public final class StartOptions {
    /** The JVMs need it, because each sees only its share of the processors. */
    private static final String PROCESSOR_COUNT_PROPERTY = "kopra.machineProcessorCount";

    private StartOptions() {}

    /** Prints the options of one member, one per line, for the launcher. The argument is the configuration file. */
    public static void main(String[] arguments) {
        int processorCount = Runtime.getRuntime().availableProcessors();
        int memberCount;
        try {
            memberCount = NodeMembers.chooseMemberCount(
                    NodeConfig.loadFile(Path.of(arguments[0])), processorCount, NodeJvm.getMachineMemoryBytes());
        } catch (IOException | ConfigException _) {
            memberCount = 1; // The command reports the error, in the requested format.
        }
        NodeJvm.createDedicatedOptions(memberCount).forEach(System.out::println);
        // A JVM that is sized for the whole machine must not choose several members.
        System.out.println("-D" + PROCESSOR_COUNT_PROPERTY + "=" + (memberCount == 1 ? 1 : processorCount));
    }

    public static int chooseMemberCount(NodeConfig config) throws IOException {
        // A JVM that the launcher has not sized may have all the memory, and so must not start more by default.
        return NodeMembers.chooseMemberCount(
                config, Integer.getInteger(PROCESSOR_COUNT_PROPERTY, 1), NodeJvm.getMachineMemoryBytes());
    }
}

package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.core.model.MemberNames;
import io.kopra.server.NodeProcess;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import io.kopra.server.launch.SiblingProcesses;
import io.kopra.server.launch.StartOptions;
import io.kopra.storage.MemberDirectories;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "start", description = "Run one node in the foreground.")
public final class StartCommand implements KopraCommand {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's configuration.")
    Path configFile = Path.of("");

    @Option(names = "--insecure", description = "Confirm a configuration that has `insecure: true`.")
    boolean allowsInsecure;

    @Option(
            names = "--member-index",
            paramLabel = "N",
            description = "Run only this member of the node, counted from 0. Default: all members.")
    @Nullable
    Integer memberIndex;

    @Option(names = "--sibling", hidden = true)
    boolean isSibling;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        NodeConfig config = NodeConfig.loadFile(configFile);
        checkArgument(
                allowsInsecure == (config.network().tls() == null),
                "--insecure and `insecure: true` in %s require each other; without TLS, anyone who reaches the port has full access",
                configFile);
        int memberCount = StartOptions.chooseMemberCount(config);
        NodeConfig node = config.toBuilder()
                .setMembers(new NodeConfig.MembersConfig(
                        memberCount, config.members().portStep()))
                .build();
        var _ = NodeMembers.selectMember(node, memberCount - 1); // Checks the highest ports.
        NodeConfig member = NodeMembers.selectMember(node, Objects.requireNonNullElse(memberIndex, 0));
        MemberDirectories.requireMemberCount(config.storage().dataDirectory(), memberCount);
        SiblingProcesses siblings = new SiblingProcesses(NodeProcess::haltProcess);
        for (int index = 1; memberIndex == null && index < memberCount; index++) {
            siblings.startProcess(
                    MemberNames.formatName(config.nodeName(), index),
                    List.of(
                            "io.kopra.cli.Main",
                            "start",
                            "--config=" + configFile,
                            "--insecure=" + allowsInsecure,
                            "--member-index=" + index,
                            "--sibling"));
        }
        if (isSibling) {
            SiblingProcesses.watchFirstMember(NodeProcess::haltProcess);
        }
        NodeProcess.run(member, siblings);
        return CommandResult.createSuccess(Map.of("node_name", config.nodeName()), "");
    }
}

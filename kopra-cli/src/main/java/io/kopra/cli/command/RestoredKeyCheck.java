package io.kopra.cli.command;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.model.MemberNames;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Keeps the revocations that a restore repeats from disconnecting the target's nodes or the command. */
final class RestoredKeyCheck {
    private RestoredKeyCheck() {}

    /** Throws {@code INVALID_REQUEST} with the users of {@code keys}, if there are any. */
    static void checkKeysAreUnused(
            List<RevokedKey> keys, ConnectionOptions connection, AdminClient admin, ShardMap shardMap)
            throws IOException {
        TlsFiles ownFiles = connection.loadConfig().tls();
        if (keys.isEmpty() || ownFiles == null) {
            return;
        }
        Set<String> users = new TreeSet<>();
        String ownKeyHash = RevocationCommands.Revoke.hashOwnKey(ownFiles);
        if (keys.stream().anyMatch(key -> key.getKeyHash().equals(ownKeyHash))) {
            users.add("this command");
        }
        for (NodeResult<NodeStatus> result : admin.getStatuses(shardMap, connection.getTimeout())) {
            String nodeName = MemberNames.getNodeName(result.member().getNodeName());
            String keyHash = result.value() == null ? "" : result.value().getKeyHash();
            if (keys.stream().anyMatch(key -> key.getKeyHash().equals(keyHash))) {
                users.add("node " + nodeName);
            } else if (keyHash.isEmpty()
                    && keys.stream().anyMatch(key -> key.getSubject().equals("CN=" + nodeName))) {
                users.add("possibly node " + nodeName + " (it does not report its key)");
            }
        }
        if (!users.isEmpty()) {
            throw new CommandException(
                    ErrorCode.INVALID_REQUEST.name(),
                    "Restored nothing, because the backup revokes the key of %s. Give each a new key, and repeat the command"
                            .formatted(String.join(", ", users)));
        }
    }
}

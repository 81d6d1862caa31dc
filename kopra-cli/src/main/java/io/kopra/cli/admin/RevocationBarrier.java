package io.kopra.cli.admin;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.server.security.Credential;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Waits until a change of the revoked keys applies to the connections of every member. */
public final class RevocationBarrier {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private RevocationBarrier() {}

    /** Throws {@code UNAVAILABLE} with the members that have not confirmed the keys of {@code shardMap} within {@code timeout}. */
    public static void awaitEnforcement(AdminClient admin, ShardMap shardMap, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<Member> pendingMembers = shardMap.getMembersList();
        while (true) {
            pendingMembers =
                    admin.callMembers(pendingMembers, address -> admin.getStatus(address, NODE_TIMEOUT)).stream()
                            .filter(result -> !isEnforced(result, shardMap.getVersion()))
                            .map(NodeResult::member)
                            .toList();
            if (pendingMembers.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new KopraException(
                        ErrorCode.UNAVAILABLE,
                        ("The change is committed in shard map version %d, but the nodes %s have not confirmed it. Each uses its"
                                        + " previous list of revoked keys until it receives that map")
                                .formatted(
                                        shardMap.getVersion(),
                                        pendingMembers.stream()
                                                .map(Member::getNodeName)
                                                .toList()));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private static boolean isEnforced(NodeResult<NodeStatus> result, long mapVersion) {
        NodeStatus status = result.value();
        if (status == null) {
            // The command has revoked its own key.
            return Objects.requireNonNull(result.failure()).endsWith(Credential.REVOKED_DESCRIPTION);
        }
        return (status.hasRevocationMapVersion() ? status.getRevocationMapVersion() : status.getShardMapVersion())
                >= mapVersion;
    }
}

package io.kopra.cli.admin;

import io.kopra.api.proto.Member;
import io.kopra.cli.admin.MembershipAdmin.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Detects a partial upgrade, in which a node reports the peers that refuse its connections as merely silent. */
public final class ProtocolVersions {
    private ProtocolVersions() {}

    /** Returns null unless {@code member} and a node with another peer protocol version have both answered. */
    public static @Nullable String describeMismatch(View view, Member member) {
        if (!view.statuses().containsKey(member.getMemberId())) {
            return null;
        }
        int version = view.getStatus(member).getPeerProtocolVersion();
        List<String> nodeNames = view.shardMap().getMembersList().stream()
                .filter(peer -> view.statuses().containsKey(peer.getMemberId())
                        && view.getStatus(peer).getPeerProtocolVersion() != version)
                .map(Member::getNodeName)
                .toList();
        return nodeNames.isEmpty()
                ? null
                : "its peer protocol version differs from that of " + nodeNames
                        + ". Stop all nodes, and start them with the newer release";
    }
}

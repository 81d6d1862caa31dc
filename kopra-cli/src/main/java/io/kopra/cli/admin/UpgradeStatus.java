package io.kopra.cli.admin;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.UpgradeFinalization;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.core.model.ClusterVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a rolling upgrade.
 *
 * @param targetVersion the highest version that some node's build supports, and at least {@code clusterVersion}
 * @param outdatedNodes those that have answered, and whose build lacks {@code targetVersion}
 * @param unreachableNodes those whose build is unknown
 */
public record UpgradeStatus(
        int clusterVersion,
        int targetVersion,
        List<String> outdatedNodes,
        List<String> unreachableNodes,
        List<NodeBuild> nodes) {
    /** The last three fields are null if the node has not answered. {@code clusterVersion} is 0 if it is empty. */
    public record NodeBuild(
            String name,
            String site,
            @Nullable String release,
            @Nullable Integer highestClusterVersion,
            @Nullable Integer clusterVersion) {}

    public static UpgradeStatus summarizeView(View view) {
        List<Member> members = view.shardMap().getMembersList();
        int clusterVersion = members.stream()
                .filter(view::hasData)
                .mapToInt(member -> view.getStatus(member).getClusterVersion())
                .reduce(ClusterVersions.getVersion(view.shardMap()), Math::max);
        int targetVersion = members.stream()
                .mapToInt(member -> view.getStatus(member).getHighestClusterVersion())
                .reduce(clusterVersion, Math::max);
        List<NodeBuild> nodes =
                members.stream().map(member -> describeBuild(view, member)).toList();
        return new UpgradeStatus(
                clusterVersion,
                targetVersion,
                nodes.stream()
                        .filter(node ->
                                node.highestClusterVersion() != null && node.highestClusterVersion() < targetVersion)
                        .map(NodeBuild::name)
                        .toList(),
                nodes.stream()
                        .filter(node -> node.release() == null)
                        .map(NodeBuild::name)
                        .toList(),
                nodes);
    }

    private static NodeBuild describeBuild(View view, Member member) {
        String site = view.shardMap().getSites(member.getSite()).getName();
        NodeStatus status = view.statuses().get(member.getMemberId());
        return status == null
                ? new NodeBuild(member.getNodeName(), site, null, null, null)
                : new NodeBuild(
                        member.getNodeName(),
                        site,
                        status.getRelease(),
                        status.getHighestClusterVersion(),
                        status.getClusterVersion());
    }

    /** A member that answers without running counts only against the finalization. */
    public UpgradeFinalization createFinalization(View view) {
        UpgradeFinalization.Builder finalization =
                UpgradeFinalization.newBuilder().setClusterVersion(targetVersion);
        view.shardMap().getMembersList().stream()
                .filter(member -> view.isRunning(member) || outdatedNodes.contains(member.getNodeName()))
                .forEach(member -> finalization.putHighestVersions(
                        member.getMemberId(), view.getStatus(member).getHighestClusterVersion()));
        return finalization.build();
    }

    /** Returns what the operator does next. */
    public String describeNextStep() {
        if (!outdatedNodes.isEmpty()) {
            return "The builds of %s lack version %d. Upgrade them, or roll the others back."
                    .formatted(String.join(", ", outdatedNodes), targetVersion);
        }
        String step = targetVersion == clusterVersion
                ? "No upgrade waits to be finalized."
                : "`kopra upgrade finalize` raises it to %d. Until then, every node can be rolled back."
                        .formatted(targetVersion);
        return unreachableNodes.isEmpty()
                ? step
                : "%s%nNo answer from %s. A node runs at version %d only with a build that supports it."
                        .formatted(step, String.join(", ", unreachableNodes), targetVersion);
    }
}

package io.kopra.testkit.simulation.check;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Checks that a group's acknowledged procedure calls have ascending versions. No fault rolls a deployment back. */
public final class ProcedureVersionChecker implements ClusterObserver {
    private record Execution(String groupId, long position, ByteString argument) {}

    private final Predicate<String> hasPermittedLoss;

    /** Several leaders may execute one call at one position, and any of those executions may be the committed one. */
    private final Map<Execution, Range<Integer>> versionsByExecution = new HashMap<>();

    private final Map<String, NavigableMap<Long, Range<Integer>>> committedVersionsByGroupId = new HashMap<>();

    /** {@code hasPermittedLoss} gets a group id. */
    public ProcedureVersionChecker(Predicate<String> hasPermittedLoss) {
        this.hasPermittedLoss = hasPermittedLoss;
    }

    @Override
    public void onProcedureExecuted(String groupId, long basePosition, ByteString argument, int versionNumber) {
        versionsByExecution.merge(
                new Execution(groupId, basePosition + 1, argument), Range.singleton(versionNumber), Range::span);
    }

    @Override
    public void onCallAnswered(Machine machine, Call call, Response response) {
        if (call.getRequest().getCommit().hasProcedureCall() && !response.hasError()) {
            checkCommit(
                    call.getRequest().getGroupId(),
                    response.getPosition(),
                    call.getRequest().getCommit().getProcedureCall().getArgument());
        }
    }

    void checkCommit(String groupId, long position, ByteString argument) {
        Range<Integer> versions = versionsByExecution.get(new Execution(groupId, position, argument));
        if (versions == null || hasPermittedLoss.test(groupId)) {
            return;
        }
        NavigableMap<Long, Range<Integer>> committedVersions =
                committedVersionsByGroupId.computeIfAbsent(groupId, _ -> new TreeMap<>());
        committedVersions.put(position, versions);
        committedVersions.forEach((otherPosition, otherVersions) -> Violation.requireTrue(
                otherPosition < position
                        ? otherVersions.lowerEndpoint() <= versions.upperEndpoint()
                        : versions.lowerEndpoint() <= otherVersions.upperEndpoint(),
                "procedure version",
                "Position %d of %s ran version %s, and position %d ran version %s",
                position,
                groupId,
                versions,
                otherPosition,
                otherVersions));
    }
}

package io.kopra.core.membership;

import io.kopra.core.environment.Lane;
import io.kopra.core.membership.copy.MembershipSender;
import io.kopra.core.proto.MemberProbe;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.RelayedReports;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Map;
import java.util.TreeMap;

/** Probes other members for a controller, and returns their reports in batches. */
final class ProbeRelay {
    private final NodeRuntime runtime;
    private final MembershipSender sender;
    private final Map<Integer, RelayedReports.Builder> reportsByControllerId = new TreeMap<>();

    ProbeRelay(NodeRuntime runtime, MembershipSender sender) {
        this.runtime = runtime;
        this.sender = sender;
    }

    void relayProbe(int controllerId, Iterable<Integer> memberIds) {
        MembershipMessage.Builder probe = MembershipMessage.newBuilder()
                .setMemberProbe(MemberProbe.newBuilder().setControllerId(controllerId));
        memberIds.forEach(memberId -> sender.sendMessage(memberId, Lane.CONTROL, probe));
    }

    void relayReport(int memberId, MemberReport report) {
        if (reportsByControllerId.isEmpty()) {
            runtime.timers().scheduleAfter(runtime.intervals().getLingerNanos(), this::sendReports);
        }
        reportsByControllerId
                .computeIfAbsent(report.getControllerId(), _ -> RelayedReports.newBuilder())
                .putReports(memberId, report);
    }

    private void sendReports() {
        reportsByControllerId.forEach((controllerId, reports) -> sender.sendMessage(
                controllerId, Lane.CONTROL, MembershipMessage.newBuilder().setRelayedReports(reports)));
        reportsByControllerId.clear();
    }
}

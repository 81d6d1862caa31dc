package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.BASE_SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_CHECKSUM;
import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.DELIVERY_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.LAST_WRITE_MILLIS;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_DELIVERY_COUNT;

import io.kopra.bench.measure.Findings;
import io.kopra.mail.AccountRecount;
import io.kopra.mail.proto.Change;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Checks each mailbox's rows against its change log, and its change log against the acknowledged writes. */
final class MailVerifier {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final RunContext context;
    private final MailVariant variant;
    private final GroupLedger ledger;
    private final Findings findings;
    private final DeliveryWait deliveryWait;

    MailVerifier(RunContext context, MailVariant variant, GroupLedger ledger) {
        this.variant = variant;
        this.context = context;
        this.ledger = ledger;
        this.findings = context.traffic().getFindings();
        this.deliveryWait = new DeliveryWait(
                context.getDeliveryTimeout(),
                () -> context.monitor().getSnapshot().statuses().stream()
                        .anyMatch(status -> status.getOutboxGroupCount() > 0),
                System::nanoTime);
    }

    void verifyMailbox(int group) {
        double fraction = context.options().verifiedUnwrittenFraction;
        if (ledger.getValue(group, LAST_WRITE_MILLIS) == 0
                && context.groups().createRandom(~context.options().seed, group).nextDouble() >= fraction) {
            return;
        }
        while (!tryVerifyMailbox(group, deliveryWait.pollState())) {
            LockSupport.parkNanos(RETRY_DELAY_NANOS);
        }
        findings.countVerifiedGroup();
    }

    /** Returns false if queued messages may still arrive. */
    private boolean tryVerifyMailbox(int group, DeliveryWait.State waitState) {
        String groupId = context.groups().formatId(group);
        int site = context.traffic().getLeader(context.groups().getHome(group));
        AccountRecount recount = GroupSweeper.readAllRows(
                context.getSites().getBlockingClient(site),
                groupId,
                rows -> new AccountRecount(rows, mail -> {
                    if (!mail.equals(variant.recreateMail(mail.getBody()))) {
                        findings.reportViolation(groupId, "a message differs from what was delivered");
                    }
                }));
        long resetSequence = ledger.getResetSequence(group);
        List<Change> changesSinceReset = recount.getChanges().stream()
                .filter(change -> change.getSequence() > resetSequence)
                .toList();
        Map<Boolean, List<Change>> changesByIsDelivery = changesSinceReset.stream()
                .skip(ledger.getValue(group, BASE_SEQUENCE))
                .collect(Collectors.partitioningBy(change -> change.getKind() == Change.Kind.MESSAGE_DELIVERED));
        int deliveryCount = changesByIsDelivery.getOrDefault(true, List.of()).size();
        if (waitState == DeliveryWait.State.WAITING && deliveryCount < ledger.getValue(group, DELIVERY_COUNT)) {
            return false;
        }

        Traffic traffic = context.traffic();
        recount.getProblems().forEach(problem -> findings.reportViolation(groupId, "%s", problem));
        traffic.checkNotStale(
                groupId, "the final change count", changesSinceReset.size(), ledger.getValue(group, SEQUENCE));
        traffic.checkCount(
                groupId,
                waitState == DeliveryWait.State.STILL_QUEUED ? "deliveries (others are still queued)" : "deliveries",
                deliveryCount,
                ledger.getValue(group, DELIVERY_COUNT),
                ledger.getValue(group, UNKNOWN_DELIVERY_COUNT));
        List<Change> changes = changesByIsDelivery.getOrDefault(false, List.of());
        int acknowledgedCount = ledger.getValue(group, CHANGE_COUNT);
        traffic.checkCount(
                groupId, "changes", changes.size(), acknowledgedCount, ledger.getValue(group, UNKNOWN_CHANGE_COUNT));
        if (changes.size() == acknowledgedCount
                && changes.stream().mapToInt(MailWrites::hashChange).sum() != ledger.getValue(group, CHANGE_CHECKSUM)) {
            findings.reportViolation(groupId, "the logged changes are not those that were acknowledged");
        }
        return true;
    }
}

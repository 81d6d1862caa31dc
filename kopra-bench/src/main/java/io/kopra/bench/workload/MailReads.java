package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.DELETED_UID;
import static io.kopra.bench.workload.GroupLedger.Field.LAST_UID;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;

import com.google.protobuf.ByteString;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import io.kopra.mail.MailClient;
import io.kopra.mail.MailClient.ChangeList;
import io.kopra.mail.MailClient.ReadResult;
import io.kopra.mail.Mailbox;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.MessageSummary;
import java.util.List;
import java.util.random.RandomGenerator;

/** One thread's source of the reads of {@code mail}. */
final class MailReads {
    private static final double REMOTE_FRACTION = 0.05;
    private static final int MAX_CHANGE_COUNT = 10;
    private static final int PAGE_MESSAGE_COUNT = 50;
    private static final int RECENT_MESSAGE_COUNT = 10;
    private static final double RECENT_BODY_FRACTION = 0.8;

    private final MailVariant variant;
    private final GroupSet groups;
    private final Traffic traffic;
    private final GroupLedger ledger;
    private final RandomGenerator random;

    MailReads(RunContext context, MailVariant variant, GroupLedger ledger, RandomGenerator random) {
        this.variant = variant;
        this.groups = context.groups();
        this.traffic = context.traffic();
        this.ledger = ledger;
        this.random = random;
    }

    void startRead(int group, long arrivalNanos) {
        startRead(chooseOperation(), group, arrivalNanos);
    }

    void startRead(Operation operation, int group, long arrivalNanos) {
        int home = groups.getHome(group);

        int site = traffic.chooseClientSite(home, REMOTE_FRACTION, random);
        String groupId = groups.formatId(group);
        int leader = traffic.getTopology(groupId).getSuccessor(home);
        Arrival arrival = traffic.beginArrival(
                groupId,
                operation,
                arrivalNanos,
                site,
                home,
                site == leader ? BudgetClass.HOME_READ : BudgetClass.REMOTE_READ);

        MailClient client = traffic.getSites().getMailClient(site);
        ReadCheck check = new ReadCheck(group, groupId);
        switch (operation) {
            case FOLDER_COUNTS -> traffic.trackRead(arrival, groupId, client.readAccount(groupId), check::checkAccount);
            case CHANGES_SINCE -> {
                long afterSequence = Math.max(0, check.minSequence - random.nextInt(1, MAX_CHANGE_COUNT + 1));
                traffic.trackRead(
                        arrival,
                        groupId,
                        client.readChanges(groupId, check.resetSequence + afterSequence, MAX_CHANGE_COUNT),
                        result -> check.checkChanges(result, afterSequence));
            }
            case FETCH_BODY -> {
                int uid = chooseUid(group);
                traffic.trackRead(
                        arrival,
                        groupId,
                        client.readBody(groupId, check.resetSequence + uid),
                        result -> check.checkBody(result, uid));
            }
            default ->
                traffic.trackRead(
                        arrival,
                        groupId,
                        client.listMessages(groupId, Mailbox.INBOX, Long.MAX_VALUE, PAGE_MESSAGE_COUNT),
                        check::checkPage);
        }
    }

    private Operation chooseOperation() {
        if (variant.bodyReadFraction > 0 && random.nextDouble() < variant.bodyReadFraction) {
            return Operation.FETCH_BODY;
        }
        int percentile = random.nextInt(100);
        return percentile < 50
                ? Operation.FOLDER_COUNTS
                : percentile < 85 ? Operation.CHANGES_SINCE : Operation.LIST_PAGE;
    }

    /** Returns the UID of a stored message, or the last UID if the mailbox is empty. */
    private int chooseUid(int group) {
        int lastUid = ledger.getValue(group, LAST_UID);
        int messageCount = Math.max(1, lastUid - ledger.getValue(group, DELETED_UID));
        boolean isRecent = random.nextDouble() < RECENT_BODY_FRACTION;
        return lastUid - random.nextInt(isRecent ? Math.min(RECENT_MESSAGE_COUNT, messageCount) : messageCount);
    }

    /** Compares a read with what the group had answered, to any site, before the read began. */
    private final class ReadCheck {
        private final int group;
        private final String groupId;
        private final long minPosition;
        private final long resetSequence;
        private final int minSequence;

        ReadCheck(int group, String groupId) {
            this.group = group;
            this.groupId = groupId;
            this.minPosition = ledger.getPosition(group);
            this.resetSequence = ledger.getResetSequence(group);
            this.minSequence = ledger.getValue(group, SEQUENCE);
        }

        void checkAccount(ReadResult<Account> result) {
            checkPosition(result.position());
            checkSequence(result.value().getChangeCount());
        }

        void checkChanges(ReadResult<ChangeList> result, long afterSequence) {
            checkPosition(result.position());
            checkSequence(result.value().latestSequence());
            traffic.checkNotStale(
                    groupId,
                    "the last listed change",
                    afterSequence + result.value().changes().size(),
                    Math.min(minSequence, afterSequence + 1));
        }

        void checkPage(ReadResult<List<MessageSummary>> result) {
            checkPosition(result.position());
            long previousUid = Long.MAX_VALUE;
            for (MessageSummary summary : result.value()) {
                if (summary.getUid() >= previousUid) {
                    traffic.getFindings()
                            .reportViolation(groupId, "a page lists UID %d after %d", summary.getUid(), previousUid);
                }
                previousUid = summary.getUid();
            }
        }

        void checkBody(ReadResult<ByteString> result, int uid) {
            checkPosition(result.position());
            ByteString body = result.value();
            if (body.isEmpty()) {
                if (ledger.mustContainMessage(group, uid)) {
                    traffic.getFindings().reportViolation(groupId, "message %d is missing, but was not deleted", uid);
                }
            } else if (!body.equals(variant.recreateMail(body).getBody())) {
                traffic.getFindings()
                        .reportViolation(groupId, "the body of message %d differs from what was delivered", uid);
            }
        }

        private void checkPosition(long position) {
            traffic.checkNotStale(groupId, "the position", position, minPosition);
            ledger.raisePosition(group, position);
        }

        private void checkSequence(long sequence) {
            traffic.checkNotStale(groupId, "the change count", sequence - resetSequence, minSequence);
            ledger.raiseValue(group, SEQUENCE, sequence - resetSequence);
        }
    }
}

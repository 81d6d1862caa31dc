package io.kopra.bench.workload;

import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_CHECKSUM;
import static io.kopra.bench.workload.GroupLedger.Field.CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.DELETED_UID;
import static io.kopra.bench.workload.GroupLedger.Field.DELIVERY_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.LAST_UID;
import static io.kopra.bench.workload.GroupLedger.Field.SEQUENCE;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_CHANGE_COUNT;
import static io.kopra.bench.workload.GroupLedger.Field.UNKNOWN_DELIVERY_COUNT;

import com.google.protobuf.Message;
import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import io.kopra.mail.Action;
import io.kopra.mail.Actions;
import io.kopra.mail.Mailbox;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Change.Kind;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.MoveRequest;
import io.kopra.mail.proto.SendRequest;
import io.kopra.mail.proto.SetFlagsRequest;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One thread's source of the writes of {@code mail}. */
final class MailWrites {
    private static final double REMOTE_FRACTION = 0.3;
    private static final int TARGET_FOLDER_COUNT = 4;
    private static final int MAX_ITEM_ID = 100;
    private static final int ALL_FLAGS = Mailbox.FLAG_SEEN | Mailbox.FLAG_ANSWERED | Mailbox.FLAG_STARRED;

    private final MailVariant variant;
    private final GroupSet groups;
    private final Traffic traffic;
    private final GroupLedger ledger;
    private final RandomGenerator random;

    MailWrites(RunContext context, MailVariant variant, GroupLedger ledger, RandomGenerator random) {
        this.variant = variant;
        this.groups = context.groups();
        this.traffic = context.traffic();
        this.ledger = ledger;
        this.random = random;
    }

    void startWrite(int group, long arrivalNanos) {
        int deletedUid = ledger.getValue(group, DELETED_UID);
        int lastUid = ledger.getValue(group, LAST_UID);
        PendingWrite write = new PendingWrite(group, arrivalNanos);
        int percentile = random.nextInt(100);
        // An empty mailbox gets a delivery, because an action on a missing message would write nothing.
        if (percentile < 35 || (percentile < 90 && deletedUid >= lastUid)) {
            write.runAction(Operation.DELIVER, Actions.DELIVER_MESSAGE, variant.createMail(random.nextLong()));
        } else if (percentile < 65) {
            write.uid = random.nextInt(deletedUid, lastUid) + 1;
            write.runAction(
                    Operation.SET_FLAGS,
                    Actions.SET_FLAGS,
                    SetFlagsRequest.newBuilder()
                            .setUid(write.resetSequence + write.uid)
                            .setFlags(random.nextInt(ALL_FLAGS + 1))
                            .build());
        } else if (percentile < 80) {
            write.uid = random.nextInt(deletedUid, lastUid) + 1;
            int folderId = Mailbox.ARCHIVE + random.nextInt(TARGET_FOLDER_COUNT);
            write.runAction(
                    Operation.MOVE,
                    Actions.MOVE_MESSAGE,
                    MoveRequest.newBuilder()
                            .setUid(write.resetSequence + write.uid)
                            .setFolderId(folderId)
                            .build());
        } else if (percentile < 90) {
            write.uid = ledger.addToValue(group, DELETED_UID, 1);
            write.runAction(
                    Operation.DELETE,
                    Actions.DELETE_MESSAGE,
                    DeleteRequest.newBuilder()
                            .setItemId(write.resetSequence + write.uid)
                            .build());
        } else if (percentile < 95) {
            write.receiver = random.nextInt(groups.count());
            SendRequest request = SendRequest.newBuilder()
                    .addReceiverIds(groups.formatId(write.receiver))
                    .setMail(variant.createMail(random.nextLong()))
                    .build();
            write.runAction(Operation.SEND, Actions.SEND_MESSAGE, request);
        } else if (random.nextBoolean()) {
            write.runAction(Operation.EDIT, Actions.SAVE_CONTACT, createContact());
        } else {
            write.runAction(Operation.EDIT, Actions.SAVE_EVENT, createEvent(random.nextInt(MAX_ITEM_ID), random));
        }
    }

    static Event createEvent(long eventId, RandomGenerator random) {
        long startMillis = TimeUnit.MINUTES.toMillis(random.nextInt(30_000_000, 31_000_000));
        return Event.newBuilder()
                .setEventId(eventId)
                .setTitle("Meeting " + Long.toHexString(random.nextLong()))
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + TimeUnit.HOURS.toMillis(1))
                .build();
    }

    /** Returns a hash that, unlike protobuf's own, is cheap and mixes every field. */
    static int hashChange(Change change) {
        long hash = change.getSequence();
        for (long field :
                new long[] {change.getKindValue(), change.getItemId(), change.getFolderId(), change.getFlags()}) {
            hash = (hash ^ hash >>> 29 ^ field) * 0x9E3779B97F4A7C15L;
        }
        return (int) (hash >>> 32);
    }

    private Contact createContact() {
        String name = Long.toHexString(random.nextLong());
        return Contact.newBuilder()
                .setContactId(random.nextInt(MAX_ITEM_ID))
                .setName(name)
                .setAddress(name + "@example.com")
                .build();
    }

    /** Enters the outcome of one write in the ledger. */
    private final class PendingWrite implements Traffic.WriteHandler<Change> {
        private final int group;
        private final String groupId;
        private final long arrivalNanos;
        private final long resetSequence;
        private final int minSequence;
        private boolean isDelivery;
        /** The message that the write changes, or 0. */
        private int uid;
        /** The group to which the write sends a message, or -1. */
        private int receiver = -1;

        PendingWrite(int group, long arrivalNanos) {
            this.group = group;
            this.groupId = groups.formatId(group);
            this.arrivalNanos = arrivalNanos;
            this.resetSequence = ledger.getResetSequence(group);
            this.minSequence = ledger.getValue(group, SEQUENCE);
        }

        <A extends Message> void runAction(Operation operation, Action<A, Change> action, A argument) {
            isDelivery = operation == Operation.DELIVER;
            int home = groups.getHome(group);
            int site = traffic.chooseClientSite(home, REMOTE_FRACTION, random);
            boolean isContended = ledger.noteWrite(group, arrivalNanos);
            Arrival arrival = traffic.beginArrival(
                    groupId, operation, arrivalNanos, site, home, BudgetClass.classifyWrite(isContended, false));
            traffic.trackWrite(
                    arrival,
                    groupId,
                    traffic.getSites().getMailClient(site).runAction(groupId, action, argument),
                    this);
        }

        @Override
        public boolean handleCommit(long position, Change change) {
            ledger.raisePosition(group, position);
            if (change.getKind() == Kind.NONE) {
                if (ledger.mustContainMessage(group, uid)) {
                    traffic.getFindings().reportViolation(groupId, "message %d is missing, but was not deleted", uid);
                }
                return false;
            }
            long sequence = change.getSequence() - resetSequence;
            traffic.checkNotStale(groupId, "the change count before a write", sequence - 1, minSequence);
            ledger.raiseValue(group, SEQUENCE, sequence);
            if (isDelivery || receiver >= 0) {
                ledger.raiseValue(group, LAST_UID, change.getItemId() - resetSequence);
                ledger.addToValue(isDelivery ? group : receiver, DELIVERY_COUNT, 1);
            }
            if (receiver >= 0) {
                ledger.noteWrite(receiver, System.nanoTime());
            }
            if (!isDelivery) {
                ledger.addToValue(group, CHANGE_COUNT, 1);
                ledger.addToValue(group, CHANGE_CHECKSUM, hashChange(change));
            }
            return true;
        }

        @Override
        public void handleUnknownOutcome() {
            ledger.addToValue(group, isDelivery ? UNKNOWN_DELIVERY_COUNT : UNKNOWN_CHANGE_COUNT, 1);
            if (receiver >= 0) {
                ledger.addToValue(receiver, UNKNOWN_DELIVERY_COUNT, 1);
            }
        }
    }
}

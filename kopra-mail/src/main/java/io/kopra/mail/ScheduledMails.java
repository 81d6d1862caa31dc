package io.kopra.mail;

import static io.kopra.mail.AccountKeys.createScheduledMailKey;
import static io.kopra.mail.Values.parseValue;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.RequestValidator;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Timer;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Change.Kind;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.DueItem;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.ScheduledMail;
import io.kopra.mail.proto.SendRequest;
import java.util.List;

/**
 * Send-later. A scheduled mail waits in a row, and a timer with the same key sends it. The row decides: a call that is
 * already on its way does nothing once the mail has been cancelled or rescheduled.
 */
public final class ScheduledMails {
    /** The refusal code of a cancellation that a restore makes uncertain. */
    public static final String MAY_HAVE_BEEN_SENT = "MAY_HAVE_BEEN_SENT";

    /** This many group ids of any size fit in one timer's message. */
    private static final int RECEIVERS_PER_TIMER = Limits.MAX_TIMER_MESSAGE_BYTES / (2 * Limits.MAX_GROUP_ID_BYTES);

    private ScheduledMails() {}

    /** Replaces any scheduled mail with the same id. */
    public static Change scheduleMail(Transaction transaction, ScheduledMail scheduled) {
        // An invalid receiver must fail this call, and not become a dead letter at the due time.
        SendRequest request = scheduled.getRequest();
        RequestValidator.validateMessage(
                Actions.DELIVER_MESSAGE.createMessage(request.getReceiverIdsList(), request.getMail()));
        Key key = createScheduledMailKey(scheduled.getScheduleId());
        // The commit checks the caller's permission for the receivers of these timers, which the real one replaces.
        for (List<String> receiverIds : Lists.partition(request.getReceiverIdsList(), RECEIVERS_PER_TIMER)) {
            transaction.scheduleMessage(
                    key,
                    Limits.MAX_DUE_TIME,
                    Actions.DELIVER_MESSAGE.createMessage(receiverIds, Mail.getDefaultInstance()));
        }
        transaction.putValue(key, scheduled.toByteString());
        Actions.scheduleItem(
                transaction, key, Actions.SEND_SCHEDULED_MAIL, scheduled.getScheduleId(), scheduled.getSendMillis());
        return logChange(transaction, Kind.MAIL_SCHEDULED, scheduled.getScheduleId());
    }

    /**
     * Returns {@link Mailbox#NO_CHANGE} if the mail has been sent. After a restore it may have been sent in the lost history, so
     * this is refused with {@link #MAY_HAVE_BEEN_SENT}; {@link #discardMail} then removes it.
     */
    public static Change cancelMail(Transaction transaction, DeleteRequest request) {
        Timer timer = transaction.getTimer(createScheduledMailKey(request.getItemId()));
        if (timer != null && timer.getIsSuspended()) {
            throw new ProcedureRefusedException(
                    MAY_HAVE_BEEN_SENT, "The account was restored, and the mail may have been sent before that");
        }
        return discardMail(transaction, request);
    }

    /** Like {@link #cancelMail}, also for a mail that a restore has suspended. */
    public static Change discardMail(Transaction transaction, DeleteRequest request) {
        if (request.hasSyncToken()) {
            ChangeLog.requireValidToken(transaction, request.getSyncToken());
        }
        Key key = createScheduledMailKey(request.getItemId());
        return transaction.getValue(key) == null ? Mailbox.NO_CHANGE : removeMail(transaction, request.getItemId());
    }

    /** The handler of the timer. */
    static Change sendScheduledMail(Transaction transaction, DueItem item) {
        ByteString value = transaction.getValue(createScheduledMailKey(item.getItemId()));
        ScheduledMail scheduled = parseValue(ScheduledMail.parser(), value);
        if (value == null || scheduled.getSendMillis() != item.getDueMillis()) {
            return Mailbox.NO_CHANGE;
        }
        removeMail(transaction, item.getItemId());
        return Mailbox.sendMessage(transaction, scheduled.getRequest());
    }

    private static Change removeMail(Transaction transaction, long scheduleId) {
        Key key = createScheduledMailKey(scheduleId);
        transaction.deleteRow(key);
        transaction.cancelCall(key);
        return logChange(transaction, Kind.MAIL_UNSCHEDULED, scheduleId);
    }

    private static Change logChange(Transaction transaction, Kind kind, long scheduleId) {
        return new AccountUpdate(transaction)
                .finishWithChange(Change.newBuilder().setKind(kind).setItemId(scheduleId));
    }
}

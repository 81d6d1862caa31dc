package io.kopra.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.KopraException;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.Timer;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Change.Kind;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MoveRequest;
import io.kopra.mail.proto.ScheduledMail;
import io.kopra.mail.proto.SendRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MailTimersTest {
    private static final long ITEM_ID = 1;
    private static final DeleteRequest DELETE =
            DeleteRequest.newBuilder().setItemId(ITEM_ID).build();
    private static final Map<String, Action<?, ?>> HANDLERS = Map.of(
            Actions.EXPIRE_MESSAGE.getName(), Actions.EXPIRE_MESSAGE,
            Actions.SEND_SCHEDULED_MAIL.getName(), Actions.SEND_SCHEDULED_MAIL,
            Actions.DELIVER_REMINDER.getName(), Actions.DELIVER_REMINDER);

    private final MemoryGroup group = new MemoryGroup();

    @AfterEach
    void checkAccount() {
        assertThat(MemoryGroup.recountAccount(group.beginTransaction()).getProblems())
                .isEmpty();
    }

    @Test
    void trashExpires() {
        group.runFunction(Mailbox::deliverMessage, Mail.getDefaultInstance());
        moveMessage(Mailbox.TRASH, 10);

        assertThat(runHandler(fireTimer(10)).getKind()).isEqualTo(Kind.MESSAGE_DELETED);
    }

    @Test
    void moveOrDeletionCancelsTheExpiry() {
        group.runFunction(Mailbox::deliverMessage, Mail.getDefaultInstance());
        moveMessage(Mailbox.TRASH, 10);
        moveMessage(Mailbox.INBOX, 0);
        assertThat(group.timers).isEmpty();

        moveMessage(Mailbox.TRASH, 10);
        group.runFunction(Mailbox::deleteMessage, DELETE);
        assertThat(group.timers).isEmpty();
    }

    @Test
    void expiryOnItsWaySparesAMessageThatHasMovedSince() {
        group.runFunction(Mailbox::deliverMessage, Mail.getDefaultInstance());
        moveMessage(Mailbox.TRASH, 10);
        Timer fired = fireTimer(10);

        moveMessage(Mailbox.INBOX, 0);
        assertThat(runHandler(fired)).isEqualTo(Mailbox.NO_CHANGE);
        moveMessage(Mailbox.TRASH, 20);
        assertThat(runHandler(fired)).isEqualTo(Mailbox.NO_CHANGE);
    }

    @Test
    void scheduledMailIsSentOnce() {
        scheduleMail(10, "bob");
        assertThat(group.lastWrites.getMessagesList()).isEmpty();
        Timer fired = fireTimer(10);

        assertThat(runHandler(fired).getKind()).isEqualTo(Kind.MESSAGE_SENT);
        assertThat(group.lastWrites.getMessages(0).getReceiverGroupIdsList()).containsExactly("bob");
        assertThat(runHandler(fired)).isEqualTo(Mailbox.NO_CHANGE);
        assertThat(group.runFunction(ScheduledMails::cancelMail, DELETE)).isEqualTo(Mailbox.NO_CHANGE);
    }

    @Test
    void cancelOrRescheduleStopsACallOnItsWay() {
        scheduleMail(10, "bob");
        Timer fired = fireTimer(10);

        scheduleMail(20, "bob");
        assertThat(runHandler(fired)).isEqualTo(Mailbox.NO_CHANGE);
        Timer refired = fireTimer(20);
        assertThat(group.runFunction(ScheduledMails::cancelMail, DELETE).getKind())
                .isEqualTo(Kind.MAIL_UNSCHEDULED);
        assertThat(runHandler(refired)).isEqualTo(Mailbox.NO_CHANGE);
    }

    @Test
    void suspendedMailCanOnlyBeDiscarded() {
        scheduleMail(10, "bob");
        group.timers.replaceAll(
                (key, timer) -> timer.toBuilder().setIsSuspended(true).build());

        assertThatThrownBy(() -> group.runFunction(ScheduledMails::cancelMail, DELETE))
                .isInstanceOf(ProcedureRefusedException.class);
        assertThat(group.runFunction(ScheduledMails::discardMail, DELETE).getKind())
                .isEqualTo(Kind.MAIL_UNSCHEDULED);
        assertThat(group.timers).isEmpty();
    }

    @Test
    void mailWithAnInvalidReceiverIsNotScheduled() {
        assertThatThrownBy(() -> scheduleMail(10, "")).isInstanceOf(KopraException.class);
    }

    @Test
    void commitOfAScheduledMailNamesItsReceiverForThePermissionCheck() {
        scheduleMail(10, "bob");

        assertThat(group.lastWrites.getTimerChangesList())
                .flatMap(change -> change.getSchedule().getMessage().getReceiverGroupIdsList())
                .containsExactly("bob");
        assertThat(group.timers.values()).map(Timer::getDueMillis).containsExactly(10L);
    }

    @Test
    void reminderArrivesOnceAlthoughItsEventIsEdited() {
        saveEvent("Dentist", 10);
        Timer fired = fireTimer(10);
        saveEvent("Dentist, room 2", 10);

        assertThat(group.timers).isEmpty();
        assertThat(runHandler(fired).getKind()).isEqualTo(Kind.MESSAGE_DELIVERED);
    }

    @Test
    void reminderEndsWithItsEventOrItsTime() {
        saveEvent("Dentist", 10);
        group.runFunction(Organizer::deleteEvent, DELETE);
        assertThat(group.timers).isEmpty();

        saveEvent("Dentist", 10);
        saveEvent("Dentist", 0);
        assertThat(runHandler(fireTimer(10))).isEqualTo(Mailbox.NO_CHANGE);
    }

    private void moveMessage(int folderId, long expiryMillis) {
        group.runFunction(
                Mailbox::moveMessage,
                MoveRequest.newBuilder()
                        .setUid(ITEM_ID)
                        .setFolderId(folderId)
                        .setExpiryMillis(expiryMillis)
                        .build());
    }

    private void scheduleMail(long sendMillis, String receiverId) {
        group.runFunction(
                ScheduledMails::scheduleMail,
                ScheduledMail.newBuilder()
                        .setScheduleId(ITEM_ID)
                        .setSendMillis(sendMillis)
                        .setRequest(SendRequest.newBuilder().addReceiverIds(receiverId))
                        .build());
    }

    private void saveEvent(String title, long reminderMillis) {
        group.runFunction(
                Organizer::saveEvent,
                Event.newBuilder()
                        .setEventId(ITEM_ID)
                        .setTitle(title)
                        .setReminderMillis(reminderMillis)
                        .build());
    }

    /** Removes the group's only timer. */
    private Timer fireTimer(long expectedDueMillis) {
        List<Timer> timers = List.copyOf(group.timers.values());
        assertThat(timers).map(Timer::getDueMillis).containsExactly(expectedDueMillis);
        group.timers.clear();
        return timers.get(0);
    }

    private Change runHandler(Timer timer) {
        Action<?, ?> handler =
                HANDLERS.get(timer.getMessage().getProcedureCall().getName());
        return Values.parseValue(
                Change.parser(),
                group.runFunction(
                        handler::execute, timer.getMessage().getProcedureCall().getArgument()));
    }
}

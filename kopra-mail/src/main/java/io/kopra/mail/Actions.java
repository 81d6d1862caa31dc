package io.kopra.mail;

import com.google.protobuf.Empty;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.mail.proto.Booking;
import io.kopra.mail.proto.BookingResponse;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.DueItem;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.Invitation;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MailBatch;
import io.kopra.mail.proto.MoveRequest;
import io.kopra.mail.proto.ScheduledMail;
import io.kopra.mail.proto.SendRequest;
import io.kopra.mail.proto.SetFlagsRequest;
import java.time.Instant;

/**
 * The write actions as procedures. A procedure runs at the group's leader, so it takes one round trip from any site and
 * never conflicts. Nodes load the classes that {@code META-INF/services/io.kopra.api.Procedure} lists.
 */
public final class Actions {
    public static final DeliverMessage DELIVER_MESSAGE = new DeliverMessage();
    public static final ImportMessages IMPORT_MESSAGES = new ImportMessages();
    public static final SendMessage SEND_MESSAGE = new SendMessage();
    public static final SetFlags SET_FLAGS = new SetFlags();
    public static final MoveMessage MOVE_MESSAGE = new MoveMessage();
    public static final DeleteMessage DELETE_MESSAGE = new DeleteMessage();
    public static final ScheduleMail SCHEDULE_MAIL = new ScheduleMail();
    public static final CancelScheduledMail CANCEL_SCHEDULED_MAIL = new CancelScheduledMail();
    public static final DiscardScheduledMail DISCARD_SCHEDULED_MAIL = new DiscardScheduledMail();
    public static final SaveContact SAVE_CONTACT = new SaveContact();
    public static final DeleteContact DELETE_CONTACT = new DeleteContact();
    public static final SaveEvent SAVE_EVENT = new SaveEvent();
    public static final DeleteEvent DELETE_EVENT = new DeleteEvent();
    public static final InviteGuests INVITE_GUESTS = new InviteGuests();
    public static final BookSlots BOOK_SLOTS = new BookSlots();

    static final LogPendingReset LOG_PENDING_RESET = new LogPendingReset();

    // The handlers of timers.
    static final SendScheduledMail SEND_SCHEDULED_MAIL = new SendScheduledMail();
    static final ExpireMessage EXPIRE_MESSAGE = new ExpireMessage();
    static final DeliverReminder DELIVER_REMINDER = new DeliverReminder();

    private Actions() {}

    /** Sets the timer of the row with {@code key}, which calls {@code handler} at Unix time {@code dueMillis}. */
    static void scheduleItem(
            Transaction transaction, Key key, Action<DueItem, Change> handler, long itemId, long dueMillis) {
        DueItem item =
                DueItem.newBuilder().setItemId(itemId).setDueMillis(dueMillis).build();
        transaction.scheduleCall(key, Instant.ofEpochMilli(dueMillis), handler.getName(), item.toByteString());
    }

    public static final class DeliverMessage extends Action<Mail, Change> {
        public DeliverMessage() {
            super("mail.deliver", Mail.parser(), Change.parser(), Mailbox::deliverMessage);
        }
    }

    public static final class ImportMessages extends Action<MailBatch, Change> {
        public ImportMessages() {
            super("mail.import", MailBatch.parser(), Change.parser(), Mailbox::importMessages);
        }
    }

    public static final class SendMessage extends Action<SendRequest, Change> {
        public SendMessage() {
            super("mail.send", SendRequest.parser(), Change.parser(), Mailbox::sendMessage);
        }
    }

    public static final class SetFlags extends Action<SetFlagsRequest, Change> {
        public SetFlags() {
            super("mail.flag", SetFlagsRequest.parser(), Change.parser(), Mailbox::setFlags);
        }
    }

    public static final class MoveMessage extends Action<MoveRequest, Change> {
        public MoveMessage() {
            super("mail.move", MoveRequest.parser(), Change.parser(), Mailbox::moveMessage);
        }
    }

    public static final class DeleteMessage extends Action<DeleteRequest, Change> {
        public DeleteMessage() {
            super("mail.delete", DeleteRequest.parser(), Change.parser(), Mailbox::deleteMessage);
        }
    }

    public static final class ScheduleMail extends Action<ScheduledMail, Change> {
        public ScheduleMail() {
            super("mail.schedule", ScheduledMail.parser(), Change.parser(), ScheduledMails::scheduleMail);
        }
    }

    public static final class CancelScheduledMail extends Action<DeleteRequest, Change> {
        public CancelScheduledMail() {
            super("mail.cancel-scheduled", DeleteRequest.parser(), Change.parser(), ScheduledMails::cancelMail);
        }
    }

    public static final class DiscardScheduledMail extends Action<DeleteRequest, Change> {
        public DiscardScheduledMail() {
            super("mail.discard-scheduled", DeleteRequest.parser(), Change.parser(), ScheduledMails::discardMail);
        }
    }

    public static final class SendScheduledMail extends Action<DueItem, Change> {
        public SendScheduledMail() {
            super("mail.send-scheduled", DueItem.parser(), Change.parser(), ScheduledMails::sendScheduledMail);
        }
    }

    public static final class ExpireMessage extends Action<DueItem, Change> {
        public ExpireMessage() {
            super("mail.expire", DueItem.parser(), Change.parser(), Mailbox::expireMessage);
        }
    }

    public static final class DeliverReminder extends Action<DueItem, Change> {
        public DeliverReminder() {
            super("event.remind", DueItem.parser(), Change.parser(), Organizer::deliverReminder);
        }
    }

    public static final class LogPendingReset extends Action<Empty, Empty> {
        public LogPendingReset() {
            super("mail.reset", Empty.parser(), Empty.parser(), AccountUpdate::logPendingReset);
        }
    }

    public static final class SaveContact extends Action<Contact, Change> {
        public SaveContact() {
            super("contact.save", Contact.parser(), Change.parser(), Organizer::saveContact);
        }
    }

    public static final class DeleteContact extends Action<DeleteRequest, Change> {
        public DeleteContact() {
            super("contact.delete", DeleteRequest.parser(), Change.parser(), Organizer::deleteContact);
        }
    }

    public static final class SaveEvent extends Action<Event, Change> {
        public SaveEvent() {
            super("event.save", Event.parser(), Change.parser(), Organizer::saveEvent);
        }
    }

    public static final class DeleteEvent extends Action<DeleteRequest, Change> {
        public DeleteEvent() {
            super("event.delete", DeleteRequest.parser(), Change.parser(), Organizer::deleteEvent);
        }
    }

    public static final class InviteGuests extends Action<Invitation, Change> {
        public InviteGuests() {
            super("event.invite", Invitation.parser(), Change.parser(), Organizer::inviteGuests);
        }
    }

    public static final class BookSlots extends Action<Booking, BookingResponse> {
        public BookSlots() {
            super("calendar.book", Booking.parser(), BookingResponse.parser(), SharedCalendar::bookSlots);
        }
    }
}

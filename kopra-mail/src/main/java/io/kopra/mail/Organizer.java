package io.kopra.mail;

import static io.kopra.mail.AccountKeys.createContactKey;
import static io.kopra.mail.AccountKeys.createEventKey;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Mutation;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Change.Kind;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.DueItem;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.Invitation;
import io.kopra.mail.proto.Mail;
import java.time.Instant;
import java.util.Optional;

/** The transactions on a user's contacts and events. They share the mailbox's group and change log. */
public final class Organizer {
    private Organizer() {}

    public static Change saveContact(Transaction transaction, Contact contact) {
        transaction.putValue(createContactKey(contact.getContactId()), contact.toByteString());
        return logChange(transaction, Kind.CONTACT_SAVED, contact.getContactId());
    }

    public static Change deleteContact(Transaction transaction, DeleteRequest request) {
        return deleteItem(transaction, createContactKey(request.getItemId()), Kind.CONTACT_DELETED, request);
    }

    /** An event without a reminder is saved with no read, so an earlier reminder's timer stays, and its call does nothing. */
    public static Change saveEvent(Transaction transaction, Event event) {
        Key key = createEventKey(event.getEventId());
        long reminderMillis = event.getReminderMillis();
        if (reminderMillis != 0
                && reminderMillis != readEvent(transaction, event.getEventId()).getReminderMillis()) {
            Actions.scheduleItem(transaction, key, Actions.DELIVER_REMINDER, event.getEventId(), reminderMillis);
        }
        transaction.putValue(key, event.toByteString());
        return logChange(transaction, Kind.EVENT_SAVED, event.getEventId());
    }

    public static Change deleteEvent(Transaction transaction, DeleteRequest request) {
        transaction.cancelCall(createEventKey(request.getItemId()));
        return deleteItem(transaction, createEventKey(request.getItemId()), Kind.EVENT_DELETED, request);
    }

    /** The handler of a reminder's timer. */
    static Change deliverReminder(Transaction transaction, DueItem item) {
        Event event = readEvent(transaction, item.getItemId());
        if (event.getReminderMillis() != item.getDueMillis()) {
            return Mailbox.NO_CHANGE;
        }
        Mail.Builder mail = Mail.newBuilder()
                .setBody(ByteString.copyFromUtf8("Starts at " + Instant.ofEpochMilli(event.getStartMillis())));
        mail.getEnvelopeBuilder()
                .setSender(transaction.getGroupId())
                .setSubject("Reminder: " + event.getTitle())
                .setTimeMillis(item.getDueMillis());
        return Mailbox.deliverMessage(transaction, mail.build());
    }

    /** Returns the default event if there is none with that id. */
    private static Event readEvent(Transaction transaction, long eventId) {
        return Values.parseValue(Event.parser(), transaction.getValue(createEventKey(eventId)));
    }

    /** Saves an event, and queues one message that saves it in every guest's calendar. */
    public static Change inviteGuests(Transaction transaction, Invitation invitation) {
        transaction.enqueueMessage(
                Actions.SAVE_EVENT.createMessage(invitation.getGuestIdsList(), invitation.getEvent()));
        return saveEvent(transaction, invitation.getEvent());
    }

    /** Returns the event that a mutation of a watched account saves, if it saves one. */
    public static Optional<Event> findSavedEvent(Mutation mutation) {
        return mutation.getPut().getKey().startsWith(AccountKeys.EVENTS_PREFIX.bytes())
                ? Optional.of(
                        Values.parseValue(Event.parser(), mutation.getPut().getValue()))
                : Optional.empty();
    }

    private static Change deleteItem(Transaction transaction, Key key, Kind kind, DeleteRequest request) {
        if (request.hasSyncToken()) {
            ChangeLog.requireValidToken(transaction, request.getSyncToken());
        }
        if (transaction.getValue(key) == null) {
            return Mailbox.NO_CHANGE;
        }
        transaction.deleteRow(key);
        return logChange(transaction, kind, request.getItemId());
    }

    private static Change logChange(Transaction transaction, Kind kind, long itemId) {
        return new AccountUpdate(transaction)
                .finishWithChange(Change.newBuilder().setKind(kind).setItemId(itemId));
    }
}

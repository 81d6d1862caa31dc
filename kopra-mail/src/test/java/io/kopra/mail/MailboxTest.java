package io.kopra.mail;

import static io.kopra.mail.MemoryGroup.recountAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.FolderCounts;
import io.kopra.mail.proto.Invitation;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MailBatch;
import io.kopra.mail.proto.MessageSummary;
import io.kopra.mail.proto.MoveRequest;
import io.kopra.mail.proto.SendRequest;
import io.kopra.mail.proto.SetFlagsRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MailboxTest {
    private static final Mail MAIL =
            Mail.newBuilder().setBody(ByteString.copyFromUtf8("body")).build();

    private final MemoryGroup group = new MemoryGroup();

    @Test
    void keepsCountsThroughEachAction() {
        importMessages(3);
        setFlags(1, Mailbox.FLAG_SEEN);
        moveMessage(2, Mailbox.ARCHIVE);
        group.runFunction(Mailbox::deleteMessage, createDelete(3));

        Account account =
                Values.parseValue(Account.parser(), group.beginTransaction().getValue(AccountKeys.ACCOUNT_KEY));
        assertThat(account.getFoldersList())
                .containsExactly(
                        FolderCounts.newBuilder()
                                .setFolderId(Mailbox.INBOX)
                                .setMessageCount(1)
                                .build(),
                        FolderCounts.newBuilder()
                                .setFolderId(Mailbox.ARCHIVE)
                                .setMessageCount(1)
                                .setUnreadCount(1)
                                .build());
        assertThat(group.runFunction(Mailbox::deliverMessage, MAIL).getItemId()).isEqualTo(4);
    }

    @Test
    void writesFewRows() {
        group.runFunction(Mailbox::deliverMessage, MAIL);
        assertThat(group.lastWrites.getMutationsCount()).isEqualTo(4);
        setFlags(1, Mailbox.FLAG_SEEN);
        assertThat(group.lastWrites.getMutationsCount()).isEqualTo(2);
    }

    @Test
    void writesNothingForMissingMessage() {
        assertThat(setFlags(7, Mailbox.FLAG_SEEN)).isEqualTo(Mailbox.NO_CHANGE);
        assertThat(group.lastWrites.getMutationsList()).isEmpty();
    }

    @Test
    void queuesOneMessageForAllReceivers() {
        List<String> receiverIds = List.of("bob", "carol");
        group.runFunction(
                Mailbox::sendMessage,
                SendRequest.newBuilder()
                        .addAllReceiverIds(receiverIds)
                        .setMail(MAIL)
                        .build());
        assertThat(applyQueuedMessage(receiverIds).getKind()).isEqualTo(Change.Kind.MESSAGE_DELIVERED);

        Event event = Event.newBuilder().setEventId(5).build();
        group.runFunction(
                Organizer::inviteGuests,
                Invitation.newBuilder()
                        .addAllGuestIds(receiverIds)
                        .setEvent(event)
                        .build());
        assertThat(applyQueuedMessage(receiverIds).getItemId()).isEqualTo(5);
        assertThat(group.lastWrites.getMutationsList().stream()
                        .flatMap(mutation -> Organizer.findSavedEvent(mutation).stream()))
                .containsExactly(event);
    }

    @Test
    void refusesTooManyFolders() {
        importMessages(AccountUpdate.MAX_FOLDERS + 1);
        for (int uid = 1; uid < AccountUpdate.MAX_FOLDERS; uid++) {
            moveMessage(uid, uid);
        }
        assertThatThrownBy(() -> moveMessage(AccountUpdate.MAX_FOLDERS, 5_000))
                .hasMessageContaining("at most 1000 folders");
    }

    @Test
    void sendsMailAtTheFolderLimit() {
        importMessages(AccountUpdate.MAX_FOLDERS);
        for (int uid = 1; uid < AccountUpdate.MAX_FOLDERS; uid++) {
            moveMessage(uid, Mailbox.SENT + uid);
        }

        group.runFunction(
                Mailbox::sendMessage,
                SendRequest.newBuilder().addReceiverIds("bob").build());

        assertThat(group.lastWrites.getMessagesList()).hasSize(1);
    }

    @Test
    void recountsRandomActions() {
        List<Change> changes = runRandomActions(1_000);
        AccountRecount recount = recountAccount(group.beginTransaction());
        assertThat(recount.getProblems()).isEmpty();
        assertThat(recount.getChanges()).isEqualTo(changes);
    }

    @Test
    void recountDetectsLossOfAnyRow() {
        runRandomActions(100);
        for (Row row : group.beginTransaction().iterateRows(KeyRanges.ALL_KEYS)) {
            Transaction damaged = group.beginTransaction();
            damaged.deleteRow(Key.fromBytes(row.getKey()));
            assertThat(recountAccount(damaged).getProblems())
                    .as("without %s", row)
                    .isNotEmpty();
        }
    }

    @Test
    void recountDetectsWrongFlags() {
        importMessages(1);
        Transaction damaged = group.beginTransaction();
        damaged.putValue(
                AccountKeys.createSummaryKey(Mailbox.INBOX, 1),
                MessageSummary.newBuilder().setUid(1).setFlags(1).build().toByteString());
        assertThat(recountAccount(damaged).getProblems()).containsExactly("row [3, 0, 1] contradicts the change log");
    }

    @Test
    void registersEveryAction() {
        assertThat(ServiceLoader.load(Procedure.class).stream().<Class<?>>map(ServiceLoader.Provider::type))
                .containsExactlyInAnyOrder(Actions.class.getClasses());
        assertThat(ServiceLoader.load(Procedure.class))
                .extracting(Procedure::getName)
                .doesNotHaveDuplicates();
    }

    private List<Change> runRandomActions(int actionCount) {
        SplittableRandom random = new SplittableRandom(1);
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < actionCount; index++) {
            long itemId = random.nextInt(index / 4 + 1);
            changes.add(
                    switch (random.nextInt(9)) {
                        case 0 -> setFlags(itemId, random.nextInt(8));
                        case 1 -> moveMessage(itemId, random.nextInt(4));
                        case 2 -> group.runFunction(Mailbox::deleteMessage, createDelete(itemId));
                        case 3 ->
                            group.runFunction(
                                    Organizer::saveContact,
                                    Contact.newBuilder().setContactId(itemId).build());
                        case 4 -> group.runFunction(Organizer::deleteContact, createDelete(itemId));
                        case 5 ->
                            group.runFunction(
                                    Organizer::saveEvent,
                                    Event.newBuilder().setEventId(itemId).build());
                        case 6 -> group.runFunction(Organizer::deleteEvent, createDelete(itemId));
                        default -> group.runFunction(Mailbox::deliverMessage, MAIL);
                    });
        }
        changes.removeIf(Mailbox.NO_CHANGE::equals);
        return changes;
    }

    private Change applyQueuedMessage(List<String> expectedReceiverIds) {
        assertThat(group.lastWrites.getMessagesCount()).isEqualTo(1);
        QueueMessage message = group.lastWrites.getMessages(0);
        assertThat(message.getReceiverGroupIdsList()).isEqualTo(expectedReceiverIds);
        Procedure procedure = ServiceLoader.load(Procedure.class).stream()
                .map(ServiceLoader.Provider::get)
                .filter(candidate ->
                        candidate.getName().equals(message.getProcedureCall().getName()))
                .findFirst()
                .orElseThrow();
        return Values.parseValue(
                Change.parser(),
                new MemoryGroup()
                        .runFunction(
                                procedure::execute, message.getProcedureCall().getArgument()));
    }

    private void importMessages(int messageCount) {
        group.runFunction(
                Mailbox::importMessages,
                MailBatch.newBuilder()
                        .addAllMails(Collections.nCopies(messageCount, MAIL))
                        .build());
    }

    private Change setFlags(long uid, int flags) {
        return group.runFunction(
                Mailbox::setFlags,
                SetFlagsRequest.newBuilder().setUid(uid).setFlags(flags).build());
    }

    private Change moveMessage(long uid, int folderId) {
        return group.runFunction(
                Mailbox::moveMessage,
                MoveRequest.newBuilder().setUid(uid).setFolderId(folderId).build());
    }

    private static DeleteRequest createDelete(long itemId) {
        return DeleteRequest.newBuilder().setItemId(itemId).build();
    }
}

package io.kopra.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.mail.Actions;
import io.kopra.mail.MailClient;
import io.kopra.mail.Mailbox;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.Mail;
import io.kopra.mail.proto.MailBatch;
import io.kopra.mail.proto.MessageSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Is in this module because it needs a node, which kopra-mail does not depend on. */
@Tag("slow")
class MailClientTest {
    @Test
    void readsWhatActionsWrote(@TempDir Path directory) throws IOException {
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            MailClient client = new MailClient(cluster.client.getAsyncClient(), SingleNodeCluster.TIMEOUT);
            Mail mail =
                    Mail.newBuilder().setBody(ByteString.copyFromUtf8("body")).build();
            Contact contact =
                    Contact.newBuilder().setContactId(3).setName("Bob").build();
            Event event = Event.newBuilder().setEventId(4).setTitle("Review").build();
            client.runAction(
                            "alice",
                            Actions.IMPORT_MESSAGES,
                            MailBatch.newBuilder()
                                    .addAllMails(Collections.nCopies(35, mail))
                                    .build())
                    .join();
            client.runAction("alice", Actions.SAVE_CONTACT, contact).join();
            client.runAction("alice", Actions.SAVE_EVENT, event).join();

            assertThat(client.readAccount("alice").join().value().getFolders(0).getUnreadCount())
                    .isEqualTo(35);
            assertThat(client.listMessages("alice", Mailbox.INBOX, 30, 3).join().value())
                    .extracting(MessageSummary::getUid)
                    .containsExactly(29L, 28L, 27L);
            assertThat(client.readBody("alice", 7).join().value()).isEqualTo(mail.getBody());
            assertThat(client.listContacts("alice", 0, 10).join().value()).containsExactly(contact);
            assertThat(client.listEvents("alice", 0, 10).join().value()).containsExactly(event);
            assertThat(readSequences(client, 14)).as("the end of an old page").containsExactly(15L, 16L);
            assertThat(readSequences(client, 30))
                    .as("the last page and the account row")
                    .containsExactly(31L, 32L, 33L, 34L);
            assertThat(readSequences(client, 35)).containsExactly(36L, 37L);
            assertThat(readSequences(client, 37)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsADeviceOnceThatItsHistoryIsLost(boolean changesResetToken, @TempDir Path directory) throws IOException {
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            MailClient client = new MailClient(cluster.client.getAsyncClient(), SingleNodeCluster.TIMEOUT);
            Change lostDelivery = deliverMessage(client);
            assertThat(readChanges(client, Change.getDefaultInstance())).containsExactly(lostDelivery);
            if (changesResetToken) {
                cluster.client.deleteGroup("alice", SingleNodeCluster.TIMEOUT).requireCommitted();
                assertThat(client.readChanges("alice", lostDelivery.getSequence(), 10)
                                .join()
                                .value()
                                .changes())
                        .extracting(Change::getKind)
                        .containsExactly(Change.Kind.RESET);
                assertThat(deliverMessage(client).getItemId()).isGreaterThan(lostDelivery.getItemId());
            } else {
                cluster.client
                        .runTransaction(
                                "alice",
                                SingleNodeCluster.TIMEOUT,
                                transaction -> transaction.deleteRange(KeyRanges.ALL_KEYS))
                        .requireCommitted();
                assertThat(deliverMessage(client).getSequence()).isEqualTo(lostDelivery.getSequence());
            }

            List<Change> changes = readChanges(client, lostDelivery);
            assertThat(changes).extracting(Change::getKind).containsExactly(Change.Kind.RESET);
            Change delivery = deliverMessage(client);
            assertThat(readChanges(client, changes.getFirst())).containsExactly(delivery);
        }
    }

    @Test
    void keepsADeletedAccountDeletedWhileADevicePolls(@TempDir Path directory) throws IOException {
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            MailClient client = new MailClient(cluster.client.getAsyncClient(), SingleNodeCluster.TIMEOUT);
            Change lostDelivery = deliverMessage(client);
            cluster.client.deleteGroup("alice", SingleNodeCluster.TIMEOUT).requireCommitted();

            List<Change> changes = readChanges(client, lostDelivery);
            assertThat(changes).extracting(Change::getKind).containsExactly(Change.Kind.RESET);
            assertThat(readChanges(client, changes.getFirst())).isEmpty();
            // A client calls this if it has read a restored account just before the deletion.
            cluster.client
                    .callProcedure("alice", "mail.reset", ByteString.EMPTY, SingleNodeCluster.TIMEOUT)
                    .requireCommitted();

            int rowCount = cluster.client
                    .computeInTransaction(
                            "alice",
                            SingleNodeCluster.TIMEOUT,
                            transaction ->
                                    transaction.scanRows(KeyRanges.ALL_KEYS, 1).size())
                    .value();
            assertThat(rowCount).isZero();
        }
    }

    @Test
    void listsEveryUnsignedIdAcrossPages(@TempDir Path directory) throws IOException {
        List<Long> ids = List.of(0L, 1L, 2L, 3L, Long.MAX_VALUE, Long.MIN_VALUE, -3L, -2L, -1L);
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            MailClient client = new MailClient(cluster.client.getAsyncClient(), SingleNodeCluster.TIMEOUT);
            for (long id : ids) {
                // Three events fill a page.
                Event event = Event.newBuilder()
                        .setEventId(id)
                        .setTitle("x".repeat(400_000))
                        .build();
                Contact contact = Contact.newBuilder().setContactId(id).build();
                client.runAction("alice", Actions.SAVE_EVENT, event)
                        .join()
                        .outcome()
                        .requireCommitted();
                client.runAction("alice", Actions.SAVE_CONTACT, contact)
                        .join()
                        .outcome()
                        .requireCommitted();
            }

            for (int firstIndex = 0; firstIndex < ids.size(); firstIndex++) {
                for (int limit : List.of(2, 6, 100)) {
                    List<Long> expectedIds = ids.subList(firstIndex, Math.min(ids.size(), firstIndex + limit));
                    assertThat(client.listContacts("alice", ids.get(firstIndex), limit)
                                    .join()
                                    .value())
                            .extracting(Contact::getContactId)
                            .isEqualTo(expectedIds);
                    assertThat(client.listEvents("alice", ids.get(firstIndex), limit)
                                    .join()
                                    .value())
                            .extracting(Event::getEventId)
                            .isEqualTo(expectedIds);
                }
            }
        }
    }

    private static Change deliverMessage(MailClient client) {
        return client.runAction("alice", Actions.DELIVER_MESSAGE, Mail.getDefaultInstance())
                .join()
                .value();
    }

    private static List<Change> readChanges(MailClient client, Change lastChange) {
        return client.readChanges("alice", MailClient.createSyncToken(lastChange), 10)
                .join()
                .value()
                .changes();
    }

    private static List<Long> readSequences(MailClient client, long afterSequence) {
        return client.readChanges("alice", afterSequence, 4).join().value().changes().stream()
                .map(Change::getSequence)
                .toList();
    }
}

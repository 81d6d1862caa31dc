package io.kopra.mail;

import static io.kopra.mail.AccountKeys.ACCOUNT_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.Row;
import io.kopra.junit.KnownBug;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.AccountRow;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.DeleteRequest;
import io.kopra.mail.proto.Mail;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountResetTest {
    private final MemoryGroup group = new MemoryGroup();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void reusesNoUidOrSequenceThroughRandomRestores() {
        List<List<Row>> backups = new ArrayList<>(List.of(copyRows()));
        List<Change> deliveries = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            deliveries.addAll(deliverMessages(random.nextInt(20)));
            assertThat(MemoryGroup.recountAccount(group.beginTransaction()).getProblems())
                    .isEmpty();
            backups.add(copyRows());
            replaceRows(backups.get(random.nextInt(backups.size())));
            group.resetToken = random.nextLong();
        }
        assertThat(deliveries).extracting(Change::getItemId).doesNotHaveDuplicates();
        assertThat(deliveries).extracting(Change::getSequence).doesNotHaveDuplicates();
    }

    @Test
    void laterRestoreOfOneBackupSkipsTheUidsOfAnEarlierOneWhateverTheTokens() throws InterruptedException {
        deliverMessages(1);
        List<Row> backup = copyRows();
        long lastUid = 0;
        for (long resetToken = 1; resetToken <= 5; resetToken++) {
            replaceRows(backup);
            group.resetToken = resetToken;
            List<Change> deliveries = deliverMessages(20);
            assertThat(deliveries.get(0).getItemId()).isGreaterThan(lastUid);
            lastUid = deliveries.get(19).getItemId();
            // A restore takes longer than this.
            Thread.sleep(2);
        }
    }

    /** Rows that are ahead of the clock leave 1,000 first UIDs for tokens with equal high bits, at any speed of this test. */
    @Test
    @KnownBug(name = "mail_uid_ranges_overlap_after_resets", failure = "the first UIDs of the histories")
    void restoresOfABackupThatIsAheadOfTheClockShareNoUid() {
        AccountRow account = AccountRow.newBuilder().setChangeCount(1L << 61).build();
        List<Row> backup = List.of(Mutations.createRow(ACCOUNT_KEY.bytes(), account.toByteString()));
        Set<Long> firstUids = new HashSet<>();
        for (long resetToken = 1; resetToken <= 1_001; resetToken++) {
            replaceRows(backup);
            group.resetToken = resetToken;

            assertThat(firstUids.add(deliverMessages(1).get(0).getItemId()))
                    .as("the first UIDs of the histories are distinct")
                    .isTrue();
        }
    }

    @Test
    void raisesUidValidityAndUidsAtEachReset() {
        long lastUid = deliverMessages(1).get(0).getItemId();
        for (int round = 0; round < 5; round++) {
            long uidValidity = readAccount().getUidValidity();
            group.resetToken = random.nextLong();
            long uid = deliverMessages(1).get(0).getItemId();
            assertThat(uid).isGreaterThan(lastUid);
            assertThat(readAccount().getUidValidity()).isGreaterThan(uidValidity);
            lastUid = uid;
        }
    }

    @Test
    void refusesTokenFromBeforeResetWhetherOrNotThatIsLogged() {
        Change delivery = deliverMessages(1).get(0);
        group.resetToken = random.nextLong();
        assertThatThrownBy(() -> deleteMessage(delivery)).isInstanceOf(ProcedureRefusedException.class);
        deliverMessages(1);
        assertThatThrownBy(() -> deleteMessage(delivery)).isInstanceOf(ProcedureRefusedException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 15, 16, 17})
    void refusesOnlyTheTokensOfChangesThatAnUndeclaredRollbackLost(int keptCount) {
        List<Change> keptDeliveries = deliverMessages(keptCount);
        List<Row> rows = copyRows();
        List<Change> lostDeliveries = deliverMessages(40);
        replaceRows(rows);
        deliverMessages(32 - keptCount);

        for (Change delivery : lostDeliveries) {
            assertThatThrownBy(() -> deleteMessage(delivery)).isInstanceOf(ProcedureRefusedException.class);
        }
        for (Change delivery : keptDeliveries) {
            assertThat(deleteMessage(delivery).getKind()).isEqualTo(Change.Kind.MESSAGE_DELETED);
        }
    }

    private Change deleteMessage(Change delivery) {
        return group.runFunction(
                Mailbox::deleteMessage,
                DeleteRequest.newBuilder()
                        .setItemId(delivery.getItemId())
                        .setSyncToken(MailClient.createSyncToken(delivery))
                        .build());
    }

    private List<Change> deliverMessages(int count) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            changes.add(group.runFunction(Mailbox::deliverMessage, Mail.getDefaultInstance()));
        }
        return changes;
    }

    private Account readAccount() {
        return Values.parseValue(Account.parser(), group.beginTransaction().getValue(AccountKeys.ACCOUNT_KEY));
    }

    private List<Row> copyRows() {
        return group.beginTransaction().scanRows(KeyRanges.ALL_KEYS, 100_000);
    }

    private void replaceRows(List<Row> rows) {
        group.runFunction(
                (transaction, newRows) -> {
                    transaction.deleteRange(KeyRanges.ALL_KEYS);
                    newRows.forEach(row -> transaction.putValue(Key.fromBytes(row.getKey()), row.getValue()));
                    return newRows;
                },
                rows);
    }
}

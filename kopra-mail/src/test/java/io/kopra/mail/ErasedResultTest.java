package io.kopra.mail;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.TransactionId;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.TransactionResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasedResultTest {
    private static final TransactionId ID = TransactionId.fromName("call");

    @Test
    void erasedResultIsCommittedWithoutAValue() {
        Committed erased = new Committed(ID, 1, /* historyId= */ 1, ByteString.EMPTY, /* isResultErased= */ true);

        assertThat(List.<TransactionResult<?>>of(
                        MailClient.parseOutcome(erased, Actions.BOOK_SLOTS::parseResult),
                        MailClient.parseOutcome(erased, SharedCalendar::parseConditionalResult),
                        MailClient.parseOutcome(erased, Actions.DELIVER_MESSAGE::parseResult)))
                .containsOnly(new TransactionResult<>(erased, null));
    }

    @Test
    void emptyResultIsNoChange() {
        Committed empty = new Committed(ID, 1, /* historyId= */ 1, ByteString.EMPTY);

        assertThat(MailClient.parseOutcome(empty, Actions.DELETE_MESSAGE::parseResult)
                        .value())
                .isEqualTo(Mailbox.NO_CHANGE);
    }
}

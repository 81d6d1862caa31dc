package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TransactionIdTest {
    private static final long TIME_MILLIS = 1_800_000_000_123L;

    @Test
    void generatedIdKeepsItsTimeThroughItsTextForm() {
        TransactionId id = TransactionId.generateId(TIME_MILLIS);
        assertThat(TransactionId.parseId(id.toString()))
                .isEqualTo(id)
                .isNotEqualTo(TransactionId.generateId(TIME_MILLIS));
        assertThat(id.getCreationTimeMillis()).isEqualTo(TIME_MILLIS);
        assertThat(id.isNamed()).isFalse();
    }

    @Test
    void otherTextIsAName() {
        assertThat(TransactionId.parseId("abc")).hasToString("txn-ff7816bf8f01cfea414140de5dae2223");
        assertThat(TransactionId.parseId("0123456789abcdef0123456789abcdef").isNamed())
                .isTrue();
        assertThatThrownBy(() -> TransactionId.parseId("")).hasMessageContaining("empty");
    }
}

package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kopra.api.Key;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TupleKeysTest {
    @Test
    void parsesStringsAndIntegers() {
        assertThat(TupleKeys.parseKey("[\"a\", 7]"))
                .isEqualTo(Key.fromElements("a", 7L).bytes());
    }

    @ParameterizedTest
    @ValueSource(strings = {"[\"a\",007]", "[a]", "['a']", "[1,]", "", "7", "[true]"})
    void refusesWhatIsNoJsonArrayOfElements(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TupleKeys.parseKey(text))
                .withMessageContaining("expected a JSON array");
    }
}

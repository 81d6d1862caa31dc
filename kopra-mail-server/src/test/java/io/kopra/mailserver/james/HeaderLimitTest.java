package io.kopra.mailserver.james;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.james.mailbox.MessageManager.AppendCommand;
import org.apache.james.mailbox.model.Content;
import org.junit.jupiter.api.Test;

class HeaderLimitTest {
    private static final String LONG_TEXT = "x".repeat(2 * HeaderLimit.MAX_HEADER_BYTES);

    @Test
    void cutsOnlyAMessageWhoseHeaderExceedsTheLimit() throws Exception {
        Content longHeader = limitContent("A: " + LONG_TEXT);
        assertThat(longHeader.getInputStream().readAllBytes()).hasSize(HeaderLimit.MAX_HEADER_BYTES);
        assertThat(longHeader.size()).isEqualTo(LONG_TEXT.length() + 3);
        assertThat(limitContent("\n" + LONG_TEXT).getInputStream().readAllBytes())
                .hasSize(LONG_TEXT.length() + 1);
    }

    private static Content limitContent(String message) {
        return HeaderLimit.limitCommand(AppendCommand.builder().build(message.getBytes(UTF_8)))
                .getMsgIn();
    }
}

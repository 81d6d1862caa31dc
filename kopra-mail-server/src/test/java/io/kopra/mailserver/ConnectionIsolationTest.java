package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.james.imap.processor.EnableProcessor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Isolated, because each new connection of any test changes a static list of James. */
@Tag("slow")
@Isolated
class ConnectionIsolationTest extends ServerFixture {
    @Test
    void jamesRetainsNoProcessorOfAConnection() throws Exception {
        openClient(server, "imap");

        assertThat((List<?>) FieldUtils.readStaticField(EnableProcessor.class, "capabilities", true))
                .isEmpty();
    }

    @Test
    void enableReportsTheModSeqOfItsOwnSelectedFolder() throws IOException {
        selectInbox(server, BOB);
        deliverMessages("a", "b");
        TestClient alice = selectInbox(server, ALICE);

        assertThat(alice.requireOk("ENABLE QRESYNC unknown")).startsWith("* ENABLED\n");
        assertThat(alice.requireOk("ENABLE condstore QRESYNC")).contains("[HIGHESTMODSEQ 2]", "* ENABLED CONDSTORE\n");
        assertThat(alice.requireOk("STORE 1 +FLAGS (x)")).contains("MODSEQ (3)");
    }
}

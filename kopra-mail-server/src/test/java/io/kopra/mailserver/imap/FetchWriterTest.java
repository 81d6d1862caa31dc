package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import com.sun.management.ThreadMXBean;
import io.kopra.mailserver.account.MessageContents.LoadedMessage;
import io.kopra.mailserver.imap.FetchItemsRequest.Section;
import io.kopra.mailserver.imap.FetchItemsRequest.Specifier;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.StoredMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.encode.ImapResponseWriter;
import org.apache.james.imap.message.Literal;
import org.apache.james.mailbox.model.ByteContent;
import org.junit.jupiter.api.Test;

class FetchWriterTest {
    @Test
    void writesAPartWithoutKeepingIt() throws Exception {
        String body = "x".repeat(16 << 20);
        byte[] message = ("Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\n" + body + "\r\n--b--\r\n")
                .getBytes(UTF_8);
        LoadedMessage loaded = new LoadedMessage(
                StoredMessage.newBuilder().setUid(1).build(),
                ContentHead.getDefaultInstance(),
                new ByteContent(message));
        Section section = new Section("BODY[1]", List.of(1), Specifier.NONE, Set.of(), 0, Long.MAX_VALUE);
        FetchItemsRequest request =
                new FetchItemsRequest(new Tag("t"), List.of(), false, Set.of(), Set.of(section), false, -1, null);
        CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream());
        ResponseComposer composer = new ResponseComposer(new ImapResponseWriter() {
            @Override
            public void write(Literal literal) throws IOException {
                literal.getInputStream().transferTo(output);
            }

            @Override
            public void write(byte[] bytes) {}
        });
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

        try (FetchWriter writer = new FetchWriter(request, loaded)) {
            writer.writeResponse(composer, 1, /* addsSeen= */ false);
        }
        assertThat(output.getCount()).isEqualTo(body.length());
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(body.length() / 2);
    }
}

package io.kopra.mailserver.imap;

import com.google.common.io.ByteStreams;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.net.Connection;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.api.process.ImapProcessor;
import org.apache.james.imap.encode.ImapEncoder;
import org.apache.james.imap.encode.ImapResponseWriter;
import org.apache.james.imap.encode.main.DefaultImapEncoderFactory;
import org.apache.james.imap.message.Literal;
import org.apache.james.imap.message.response.MyRightsResponse;
import org.apache.james.imap.message.response.QuotaResponse;
import org.apache.james.imap.message.response.QuotaRootResponse;

/** Encodes responses into a connection. A slow reader blocks the writing thread. */
final class ResponseWriter implements ImapProcessor.Responder, ImapResponseWriter {
    private static final ImapEncoder ENCODER = new DefaultImapEncoderFactory().buildImapEncoder();

    private final Connection connection;
    private final ResponseComposer composer = new ResponseComposer(this);

    ResponseWriter(Connection connection) {
        this.connection = connection;
    }

    @Override
    public void respond(ImapResponseMessage response) {
        if (response instanceof MyRightsResponse rights) {
            // James's encoder of this response omits the name's modified UTF-7.
            writeOrAbort(() -> composer.untagged()
                    .message("MYRIGHTS")
                    .mailbox(rights.getMailboxName().asString())
                    .quote(rights.getMyRights().serialize())
                    .end());
        } else if (response instanceof QuotaRootResponse root && !Conversions.isKeyword(root.getQuotaRoot())) {
            // James's encoders send every quota root as an atom.
            writeOrAbort(() -> composer.untagged()
                    .message("QUOTAROOT")
                    .mailbox(root.getMailboxName())
                    .quote(root.getQuotaRoot())
                    .end());
        } else if (response instanceof QuotaResponse quota && !Conversions.isKeyword(quota.getQuotaRoot())) {
            int divisor = quota.getResourceName().equals(ImapConstants.STORAGE_QUOTA_RESOURCE) ? 1024 : 1;
            writeOrAbort(() -> composer.untagged()
                    .message("QUOTA")
                    .quote(quota.getQuotaRoot())
                    .openParen()
                    .message(quota.getResourceName())
                    .message(quota.getQuota().getUsed().asLong() / divisor)
                    .message(quota.getQuota().getLimit().asLong() / divisor)
                    .closeParen()
                    .end());
        } else {
            writeOrAbort(() -> ENCODER.encode(response, composer));
        }
    }

    /** {@code response} must write whole lines. */
    void writeResponse(IOConsumer<ResponseComposer> response) {
        writeOrAbort(() -> response.accept(composer));
    }

    @Override
    public void flush() {
        writeOrAbort(() -> {
            composer.flush();
            connection.getOutput().flush();
        });
    }

    @Override
    public void write(byte[] bytes) throws IOException {
        connection.getOutput().write(bytes);
    }

    @Override
    public void write(Literal literal) throws IOException {
        composer.flush();
        try (InputStream input = literal.getInputStream()) {
            long byteCount = ByteStreams.limit(input, literal.size()).transferTo(connection.getOutput());
            if (byteCount != literal.size()) {
                throw new EOFException("A literal of " + literal.size() + " bytes ended after " + byteCount);
            }
        }
    }

    /** Nothing may follow a partial response, because the client would take it for the rest. */
    private void writeOrAbort(IORunnable write) {
        try {
            write.run();
        } catch (IOException exception) {
            connection.abortConnection();
            throw new UncheckedIOException(exception);
        } catch (RuntimeException | StackOverflowError exception) {
            connection.abortConnection();
            throw exception;
        }
    }
}

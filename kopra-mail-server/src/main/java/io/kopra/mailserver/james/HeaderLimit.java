package io.kopra.mailserver.james;

import com.google.common.io.ByteStreams;
import com.google.common.reflect.Reflection;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import org.apache.james.mailbox.MessageManager.AppendCommand;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.Content;
import org.apache.james.mailbox.store.mail.model.MailboxMessage;

/** Shows James only the start of a header. It keeps each header that it parses in the heap, and a header can have 100 MiB. */
final class HeaderLimit {
    static final int MAX_HEADER_BYTES = 256 << 10;

    private HeaderLimit() {}

    /** Has the size of {@code original}, but its stream ends at the limit if the header exceeds that. */
    record ParsedContent(Content original) implements Content {
        @Override
        public InputStream getInputStream() throws IOException {
            InputStream input = original.getInputStream();
            return countHeaderBytes(original) > MAX_HEADER_BYTES ? ByteStreams.limit(input, MAX_HEADER_BYTES) : input;
        }

        @Override
        public long size() throws MailboxException {
            return original.size();
        }
    }

    /** The message storer must store {@link ParsedContent#original}. */
    static AppendCommand limitCommand(AppendCommand command) {
        return AppendCommand.builder()
                .withFlags(command.getFlags())
                .withInternalDate(command.getInternalDate())
                .isRecent(command.isRecent())
                .isDelivery(command.isDelivery())
                .build(new ParsedContent(command.getMsgIn()));
    }

    static MailboxMessage limitMessage(MailboxMessage message) {
        if (message.getHeaderOctets() <= MAX_HEADER_BYTES) {
            return message;
        }
        return Reflection.newProxy(MailboxMessage.class, (_, method, arguments) -> {
            try {
                return method.getName().equals("getHeaderContent")
                        ? ByteStreams.limit(message.getHeaderContent(), MAX_HEADER_BYTES)
                        : method.invoke(message, arguments);
            } catch (InvocationTargetException exception) {
                throw exception.getTargetException();
            }
        });
    }

    /** Includes the empty line. James's own count is wrong for LF line ends, and for a message with no header or no body. */
    static int countHeaderBytes(Content content) throws IOException {
        try (InputStream input = new BufferedInputStream(content.getInputStream())) {
            int byteCount = 0;
            boolean isLineEmpty = true;
            for (int value = input.read(); value >= 0; value = input.read()) {
                byteCount++;
                if (value == '\n' && isLineEmpty) {
                    break;
                }
                isLineEmpty = value == '\n' || (value == '\r' && isLineEmpty);
            }
            return byteCount;
        }
    }
}

package io.kopra.mailserver.james;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.james.mailbox.model.MessageId;

record KopraMessageId(String text) implements MessageId {
    static final MessageId.Factory FACTORY = new MessageId.Factory() {
        @Override
        public MessageId fromString(String text) {
            return new KopraMessageId(text);
        }

        @Override
        public MessageId generate() {
            return new KopraMessageId(
                    "M" + Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX));
        }
    };

    @Override
    public String serialize() {
        return text;
    }

    @Override
    public boolean isSerializable() {
        return true;
    }
}

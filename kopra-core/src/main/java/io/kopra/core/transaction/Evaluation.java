package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Response;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupState;

/** What the leader does with one write. */
public sealed interface Evaluation {
    Response response();

    /** Appends an entry, and sends {@code response} when it commits. */
    record Append(Response response, ByteString encodedEffects, GroupState state) implements Evaluation {
        public Effects decodeEffects() {
            return StoredMessages.parseMessage(Effects.parser(), encodedEffects);
        }
    }

    /** Appends nothing, and sends {@code response} as a current read, after the evaluated log has committed. */
    record Answer(Response response) implements Evaluation {}
}

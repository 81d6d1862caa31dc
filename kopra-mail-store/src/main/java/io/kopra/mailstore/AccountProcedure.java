package io.kopra.mailstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;

/** Runs an {@link AccountCall}. Its UIDs, MODSEQ, rows, counts and quota check are one commit. */
public final class AccountProcedure implements Procedure {
    public static final String NAME = "kopra.mail-server";

    /** Keeps a call far below a node's default {@code procedure_timeout_millis}. */
    public static final int MAX_BATCH_MESSAGES = 1_000;

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        return new AccountAction(transaction, parseMessage(AccountCall.parser(), argument))
                .runAction()
                .toByteString();
    }

    public static AccountResult parseResult(ByteString result) {
        return PackedFlags.unpackFlags(parseMessage(AccountResult.parser(), result));
    }

    private static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(
                    "The " + bytes.size() + " bytes are not the expected protobuf message", exception);
        }
    }
}

package io.kopra.mail;

import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import java.util.List;
import java.util.function.BiFunction;

/** A transaction function as a procedure, with a protobuf argument of type A and result of type R. */
public abstract class Action<A extends Message, R extends Message> implements Procedure {
    private final String name;
    private final Parser<A> argumentParser;
    private final Parser<R> resultParser;
    private final BiFunction<Transaction, A, R> function;

    protected Action(
            String name, Parser<A> argumentParser, Parser<R> resultParser, BiFunction<Transaction, A, R> function) {
        this.name = name;
        this.argumentParser = argumentParser;
        this.resultParser = resultParser;
        this.function = function;
    }

    @Override
    public final String getName() {
        return name;
    }

    @Override
    public final ByteString execute(Transaction transaction, ByteString argument) {
        return function.apply(transaction, parseValue(argumentParser, argument)).toByteString();
    }

    final R parseResult(ByteString result) {
        return parseValue(resultParser, result);
    }

    /** Returns a queue message that runs this action on each receiver. The argument is stored once. */
    final QueueMessage createMessage(List<String> receiverIds, A argument) {
        return QueueMessage.newBuilder()
                .addAllReceiverGroupIds(receiverIds)
                .setProcedureCall(ProcedureCall.newBuilder().setName(name).setArgument(argument.toByteString()))
                .build();
    }
}

package io.kopra.mailserver;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.proto.AccountCall;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.function.Executable;
import org.mockito.Mockito;
import org.mockito.invocation.InvocationOnMock;

/** Runs a test's step at one chosen request of a server to the store, which makes a race deterministic. */
final class ClientInterceptor {
    /** Replaces a request. {@code request} sends it with the current elements of {@code arguments}. */
    interface Handler {
        Object handleRequest(Object[] arguments, Callable<Object> request) throws Throwable;
    }

    private record Interception(Predicate<InvocationOnMock> filter, Handler handler) {}

    private final AtomicReference<Interception> pending = new AtomicReference<>();

    KopraClient createClient() {
        return Mockito.mock(KopraClient.class, Mockito.withSettings().stubOnly().defaultAnswer(this::answerInvocation));
    }

    /** Intercepts the next invocation of a method of {@link KopraClient} that passes {@code filter}. */
    void interceptOnce(Predicate<InvocationOnMock> filter, Handler handler) {
        pending.set(new Interception(filter, handler));
    }

    void runBefore(Predicate<InvocationOnMock> filter, Executable step) {
        interceptOnce(filter, (_, request) -> {
            step.execute();
            return request.call();
        });
    }

    boolean hasIntercepted() {
        return pending.get() == null;
    }

    static Predicate<InvocationOnMock> matchMethod(String name) {
        return invocation -> invocation.getMethod().getName().equals(name);
    }

    static Predicate<InvocationOnMock> matchCall(Predicate<AccountCall> filter) {
        return matchMethod("callProcedure").and(invocation -> filter.test(parseCall(invocation.getArguments())));
    }

    static AccountCall parseCall(Object[] arguments) {
        try {
            return AccountCall.parseFrom((ByteString) arguments[2]);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(exception);
        }
    }

    private Object answerInvocation(InvocationOnMock invocation) throws Throwable {
        Object[] arguments = invocation.getRawArguments().clone();
        Callable<Object> request = () -> invocation.getMethod().invoke(TestStore.CLIENT, arguments);
        Interception interception = pending.get();
        try {
            return interception != null
                            && interception.filter().test(invocation)
                            && pending.compareAndSet(interception, null)
                    ? interception.handler().handleRequest(arguments, request)
                    : request.call();
        } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
        }
    }
}

package io.kopra.core;

import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.core.proto.Call;
import io.kopra.core.transaction.Authorities;
import org.jspecify.annotations.Nullable;

/**
 * A client's call, with the result of the checks that need no state. They read all of the request, so the thread that
 * has just decoded it runs them, and not the event loop.
 */
public final class CheckedCall {
    private final Call call;
    private final @Nullable KopraException failure;

    private CheckedCall(Call call, @Nullable KopraException failure) {
        this.call = call;
        this.failure = failure;
    }

    /** Checks the request's form, limits and permissions. Any thread may call this. */
    public static CheckedCall checkCall(Call call) {
        try {
            RequestValidator.validateRequest(call.getRequest());
            Authorities.checkAccess(
                    Authorities.getAuthority(call), call.getRequest().getGroupId());
            return new CheckedCall(call, null);
        } catch (KopraException e) {
            return new CheckedCall(call, e);
        }
    }

    public Call getCall() {
        return call;
    }

    void requireValid() {
        if (failure != null) {
            throw failure;
        }
    }
}

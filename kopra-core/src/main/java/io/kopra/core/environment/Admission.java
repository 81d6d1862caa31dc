package io.kopra.core.environment;

import io.kopra.core.proto.Call;

/** Orders the calls that other nodes forward with those of this node's clients, behind the work of admitted calls. */
public interface Admission {
    /** Admits every call at once. */
    Admission IMMEDIATE = (_, _, onAdmitted, _) -> onAdmitted.run();

    /** Runs exactly one of the callbacks on the event loop, possibly before returning. */
    void submitForwardedCall(Call call, int senderMemberId, Runnable onAdmitted, Runnable onRefused);
}

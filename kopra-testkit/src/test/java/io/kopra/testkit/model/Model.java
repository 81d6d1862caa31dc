package io.kopra.testkit.model;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A finite state machine with invariants, for {@link ModelSearch}. {@code S} is its mutable state. */
public interface Model<S> {
    /** A transition. {@code action} modifies a copy of the state for which the step was listed. */
    record Step<S>(String name, int firstArgument, int secondArgument, Consumer<S> action) {
        @Override
        public String toString() {
            return "%s(%d, %d)".formatted(name, firstArgument, secondArgument);
        }
    }

    S createInitialState();

    S copyState(S state);

    long computeFingerprint(S state);

    List<Step<S>> listSteps(S state);

    /** Returns the name of an invariant that {@code state} violates, or null. */
    @Nullable
    String findViolation(S state);
}

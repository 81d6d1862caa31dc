package io.kopra.testkit.model;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A breadth-first search of every state of a model. States are compared by 64-bit fingerprints. */
public final class ModelSearch {
    /** {@code counterexample} names the invariant and the shortest sequence of steps that violates it. */
    public record Result(int stateCount, @Nullable String counterexample) {}

    private record Trace(@Nullable Trace previous, Model.Step<?> step) {
        @Override
        public String toString() {
            return previous == null ? step.toString() : previous + ", " + step;
        }
    }

    private record ReachedState<S>(S state, @Nullable Trace trace) {}

    private ModelSearch() {}

    public static <S> Result searchStates(Model<S> model) {
        Set<Long> fingerprints = new HashSet<>();
        Queue<ReachedState<S>> frontier = new ArrayDeque<>();
        frontier.add(new ReachedState<>(model.createInitialState(), null));
        for (ReachedState<S> reached; (reached = frontier.poll()) != null; ) {
            for (Model.Step<S> step : model.listSteps(reached.state())) {
                S next = model.copyState(reached.state());
                step.action().accept(next);
                if (fingerprints.add(model.computeFingerprint(next))) {
                    Trace trace = new Trace(reached.trace(), step);
                    String violation = model.findViolation(next);
                    if (violation != null) {
                        return new Result(fingerprints.size(), violation + ": " + trace);
                    }
                    frontier.add(new ReachedState<>(next, trace));
                }
            }
        }
        return new Result(fingerprints.size(), null);
    }
}

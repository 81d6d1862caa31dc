package io.kopra.testkit.model.takeover;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A breadth-first search of every state of a model. States are compared by 64-bit fingerprints. */
final class ModelSearch {
    /** {@code counterexample} names the invariant and the shortest sequence of steps that violates it. */
    record Result(int stateCount, @Nullable String counterexample) {}

    private record Trace(@Nullable Trace previous, TakeoverModel.Step step) {
        @Override
        public String toString() {
            return previous == null ? step.toString() : previous + ", " + step;
        }
    }

    private record ReachedState(ModelState state, @Nullable Trace trace) {}

    private ModelSearch() {}

    static Result searchStates(TakeoverModel model) {
        Set<Long> fingerprints = new HashSet<>();
        Queue<ReachedState> frontier = new ArrayDeque<>();
        frontier.add(new ReachedState(model.createInitialState(), null));
        for (ReachedState reached; (reached = frontier.poll()) != null; ) {
            for (TakeoverModel.Step step : model.listSteps(reached.state())) {
                ModelState next = new ModelState(reached.state());
                step.action().accept(next);
                if (fingerprints.add(next.computeFingerprint())) {
                    Trace trace = new Trace(reached.trace(), step);
                    String violation = model.findViolation(next);
                    if (violation != null) {
                        return new Result(fingerprints.size(), violation + ": " + trace);
                    }
                    frontier.add(new ReachedState(next, trace));
                }
            }
        }
        return new Result(fingerprints.size(), null);
    }
}

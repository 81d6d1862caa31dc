package io.kopra.testkit.simulation.cluster;

import java.util.ArrayList;
import java.util.List;

/** Holds back an activity for as long as any fault suspends it. */
public final class Suspension {
    private final List<Runnable> waitingActions = new ArrayList<>();
    private int holdCount;

    /** Suspends the activity until the returned action runs. Holds may overlap. */
    public Runnable addHold() {
        holdCount++;
        return () -> {
            if (--holdCount == 0) {
                List<Runnable> actions = List.copyOf(waitingActions);
                waitingActions.clear();
                actions.forEach(this::runWhenResumed);
            }
        };
    }

    public boolean isSuspended() {
        return holdCount > 0;
    }

    void runWhenResumed(Runnable action) {
        if (isSuspended()) {
            waitingActions.add(action);
        } else {
            action.run();
        }
    }
}

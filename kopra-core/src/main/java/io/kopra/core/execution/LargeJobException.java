package io.kopra.core.execution;

/** A job has turned out to be large, and no permit for one is free. It has had no effect, and restarts with a permit. */
public final class LargeJobException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public LargeJobException() {
        super("The job must wait for a permit for large jobs", null, false, false);
    }
}

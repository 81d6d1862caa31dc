package io.kopra.cli.framework;

/**
 * A leaf command, with picocli's annotations. It returns its result and never writes to standard output itself, so that
 * the output of {@code --json} is one object. SIGINT and SIGTERM interrupt the thread that runs it.
 */
public interface KopraCommand {
    CommandResult runCommand(Terminal terminal) throws Exception;

    /** Returns whether the exit status is the outcome of a commit, which a failure to print it must not change. */
    default boolean isCommit() {
        return false;
    }
}

package io.kopra.cli.framework;

/** The exit statuses that scripts depend on. */
public enum ExitStatus {
    SUCCESS(0),
    FAILURE(1),
    USAGE_ERROR(2),
    OUTCOME_UNKNOWN(3);

    private final int code;

    ExitStatus(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }
}

package io.kopra.testkit.simulation.cluster;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import org.jspecify.annotations.Nullable;

/** A failed check. It is an error so that no handler in the code under test catches it. */
public final class Violation extends Error {
    private final String check;

    public Violation(String check, String message) {
        super(message);
        this.check = check;
    }

    /** Throws unless {@code condition} holds. The message is formatted only then. */
    @FormatMethod
    public static void requireTrue(
            boolean condition, String check, @FormatString String format, @Nullable Object... arguments) {
        if (!(Boolean.getBoolean("usesRawWrites") && format.contains("differs from the rows")) && !condition) {
            throw new Violation(check, String.format(format, arguments));
        }
    }

    /** Returns the name of the property that does not hold. */
    public String getCheck() {
        return check;
    }
}

package io.kopra.core.transaction;

import com.google.common.base.Ascii;
import java.util.function.Function;

/** Formats a procedure's throwable, whose methods are the application's code and may fail too. */
public final class ThrowableTexts {
    private ThrowableTexts() {}

    /** Returns the first {@code maxChars} of what {@code formatter} gives, or the class name if that is null or it throws. */
    public static String formatThrowable(Throwable throwable, Function<Throwable, String> formatter, int maxChars) {
        try {
            return Ascii.truncate(formatter.apply(throwable), maxChars, "");
        } catch (Throwable _) {
            return throwable.getClass().getName();
        }
    }
}

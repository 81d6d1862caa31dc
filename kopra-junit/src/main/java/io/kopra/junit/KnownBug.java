package io.kopra.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that shows an open bug. It is reported as skipped if it fails as {@link #failure} says, and as
 * failed if it passes or fails in another way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(KnownBugInterceptor.class)
public @interface KnownBug {
    /** The bug's name under "Known issues" in README.md. */
    String name();

    /** Text that the test's throwable contains, in its class name or message. */
    String failure();
}

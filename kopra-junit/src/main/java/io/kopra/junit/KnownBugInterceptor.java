package io.kopra.junit;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Inverts the result of a test that has {@link KnownBug}. */
final class KnownBugInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation,
            ReflectiveInvocationContext<Method> method,
            ExtensionContext context) {
        KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
        expectFailure(bug.name(), bug.failure(), invocation::proceed);
    }

    static void expectFailure(String bugName, String expectedText, Executable test) {
        try {
            test.execute();
        } catch (Throwable failure) {
            if (expectedText.isBlank() || !failure.toString().contains(expectedText)) {
                throw new AssertionError(
                        "The test of known bug %s failed without the text '%s'".formatted(bugName, expectedText),
                        failure);
            }
            throw new TestAbortedException("Known bug " + bugName, failure);
        }
        throw new AssertionError(
                "The test of known bug %s passed; remove @KnownBug and its line in README.md".formatted(bugName));
    }
}

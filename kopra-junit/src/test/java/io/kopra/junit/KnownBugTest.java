package io.kopra.junit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    @Test
    void expectedFailureSkipsTheTest() {
        assertThatThrownBy(() -> KnownBugInterceptor.expectFailure("bug", "row_count=1", KnownBugTest::throwFailure))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureFailsTheTest() {
        assertThatThrownBy(() -> KnownBugInterceptor.expectFailure("bug", "row_count=2", KnownBugTest::throwFailure))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("failed without the text 'row_count=2'");
    }

    @Test
    void successFailsTheTest() {
        assertThatThrownBy(() -> KnownBugInterceptor.expectFailure("bug", "row_count=1", () -> {}))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("passed");
    }

    private static void throwFailure() {
        throw new IllegalStateException("row_count=1");
    }
}

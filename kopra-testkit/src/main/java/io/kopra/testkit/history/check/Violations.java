package io.kopra.testkit.history.check;

import com.google.errorprone.annotations.FormatMethod;
import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Guarantee;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts violations, and keeps the first few of each guarantee. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_GUARANTEE = 5;

    private final Map<Guarantee, Long> counts = new EnumMap<>(Guarantee.class);
    private final List<Failure> examples = new ArrayList<>();

    @FormatMethod
    void addViolation(Guarantee guarantee, String format, @Nullable Object... arguments) {
        if (counts.merge(guarantee, 1L, Long::sum) <= MAX_EXAMPLES_PER_GUARANTEE) {
            examples.add(new Failure(guarantee, String.format(format, arguments)));
        }
    }

    Map<Guarantee, Long> getCounts() {
        return counts;
    }

    List<Failure> getExamples() {
        return examples;
    }
}

package io.kopra.bench.measure;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.kopra.bench.report.Verification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Collects the results of a run's checks. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_FORMAT = 5;

    private final LongAdder verifiedGroupCount = new LongAdder();
    private final LongAdder checkedReadCount = new LongAdder();
    private final LongAdder unknownOutcomeCount = new LongAdder();
    private final List<String> problems = new ArrayList<>();
    private final Map<String, Long> countsByFormat = new HashMap<>();
    private long unreadableGroupCount;
    private long violationCount;
    private @Nullable Path overflowFile;

    public void countVerifiedGroup() {
        verifiedGroupCount.increment();
    }

    public void countCheckedRead() {
        checkedReadCount.increment();
    }

    public void countUnknownOutcome() {
        unknownOutcomeCount.increment();
    }

    @FormatMethod
    public synchronized void reportViolation(String groupId, @FormatString String format, Object... arguments) {
        violationCount++;
        addProblem(groupId, format, arguments);
    }

    public synchronized void reportUnreadableGroup(String groupId, RuntimeException cause) {
        unreadableGroupCount++;
        addProblem(groupId, "cannot read the final state: %s", String.valueOf(cause.getMessage()));
    }

    public synchronized long getUnreadableGroupCount() {
        return unreadableGroupCount;
    }

    public synchronized Verification createVerification() {
        return new Verification(
                verifiedGroupCount.sum(),
                unreadableGroupCount,
                checkedReadCount.sum(),
                unknownOutcomeCount.sum(),
                violationCount,
                List.copyOf(problems));
    }

    @FormatMethod
    private void addProblem(String groupId, @FormatString String format, Object... arguments) {
        String problem = groupId + ": " + format.formatted(arguments);
        if (countsByFormat.merge(format, 1L, Long::sum) <= MAX_EXAMPLES_PER_FORMAT) {
            problems.add(problem);
            return;
        }
        try {
            if (overflowFile == null) {
                overflowFile = Files.createTempFile("kopra-bench-problems", ".txt");
                problems.add("further problems are in " + overflowFile);
            }
            Files.writeString(overflowFile, problem + "\n", StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

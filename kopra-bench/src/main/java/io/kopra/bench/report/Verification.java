package io.kopra.bench.report;

import java.util.List;

/**
 * The result of the checks of a run.
 *
 * @param unreadableGroupCount groups whose final state could not be read
 * @param unknownOutcomeCount writes that may or may not have committed, and are checked only against bounds
 * @param problems the first few violations and read failures of each kind, and the path of a file with the others
 */
public record Verification(
        long verifiedGroupCount,
        long unreadableGroupCount,
        long checkedReadCount,
        long unknownOutcomeCount,
        long violationCount,
        List<String> problems) {
    public boolean hasPassed() {
        return violationCount == 0 && unreadableGroupCount == 0;
    }
}

package io.kopra.core.runtime;

import io.kopra.api.proto.StageDelays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node's histograms by the name of their stage. docs/operations.md lists the names. */
public final class StageHistograms {
    private final Map<String, StageHistogram> histogramsByName = new TreeMap<>();

    /** Creates the histogram at the first call. A hot path keeps the result. */
    public StageHistogram getHistogram(String stageName) {
        return histogramsByName.computeIfAbsent(stageName, StageHistogram::new);
    }

    public List<StageDelays> createSnapshots() {
        return histogramsByName.values().stream()
                .map(StageHistogram::createSnapshot)
                .toList();
    }
}

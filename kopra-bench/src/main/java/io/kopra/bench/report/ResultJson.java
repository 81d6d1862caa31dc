package io.kopra.bench.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;

/** The JSON form of a result. */
public final class ResultJson {
    // The derived properties are written but not read.
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private ResultJson() {}

    public static String formatResult(BenchResult result) {
        return MAPPER.valueToTree(result).toString();
    }

    public static BenchResult readResult(Path file) throws IOException {
        BenchResult result = MAPPER.readValue(file.toFile(), BenchResult.class);
        if (result == null || result.run() == null) {
            throw new IOException(file + " is not the result of `kopra bench --json`: it has no `run` object");
        }
        return result;
    }
}

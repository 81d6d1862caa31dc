package io.kopra.core.environment;

import java.util.function.Consumer;

/** Gets the reason why a node cannot go on with its data; see {@link Environment}. */
public interface DataLossHandler extends Consumer<String> {
    /** Like {@link #accept}, when other members hold all of a removed member's data. The host deletes it instead. */
    default void handleRemoval(String reason) {
        accept(reason);
    }
}

package io.kopra.core.transaction;

import io.kopra.api.Procedure;
import io.kopra.api.proto.ProcedureVersion;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives a node the procedures of the version that its shard map activates. */
@FunctionalInterface
public interface ProcedureSource {
    /**
     * Returns the procedures of {@code version} by name, or null until they are loaded, which this call starts. The event
     * loop calls this for each new map and in each tick, so it must not block.
     */
    @Nullable
    Map<String, Procedure> selectVersion(ProcedureVersion version);
}

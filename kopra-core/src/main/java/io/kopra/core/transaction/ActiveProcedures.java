package io.kopra.core.transaction;

import io.kopra.api.Procedure;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The procedures of a node's shard map. They change before the node handles any message under a new map, so no group runs
 * the procedures of an older map after those of a newer one (journal/procedure-deployment.md).
 */
public final class ActiveProcedures {
    private final ProcedureSource source;

    /** Null while the active version is not loaded. Only the event loop writes it. */
    private volatile @Nullable Map<String, Procedure> proceduresByName;

    public ActiveProcedures(ProcedureSource source, ProcedureState state) {
        this.source = source;
        selectVersion(state);
    }

    public void selectVersion(ProcedureState state) {
        proceduresByName = source.selectVersion(ProcedureVersions.getActiveVersion(state));
    }

    /** Returns the sorted names, or none while the active version is not loaded. */
    public List<String> listNames() {
        return getLoadedProcedures().keySet().stream().sorted().toList();
    }

    public List<String> listQuarantinedNames() {
        return getLoadedProcedures().values().stream()
                .filter(procedure -> procedure instanceof ControlledProcedure controlled && controlled.isQuarantined())
                .map(Procedure::getName)
                .sorted()
                .toList();
    }

    private Map<String, Procedure> getLoadedProcedures() {
        return Objects.requireNonNullElse(proceduresByName, Map.of());
    }

    /**
     * Returns null if the active version has no procedure {@code name}. Any thread may call this.
     *
     * @throws ProcedureAbortedException if that version is not loaded, so that clients and queues retry
     */
    @Nullable
    Procedure findProcedure(String name) {
        Map<String, Procedure> procedures = proceduresByName;
        if (procedures == null) {
            throw new ProcedureAbortedException(
                    ErrorCode.UNAVAILABLE, "The leader has not yet loaded the active version of the procedures");
        }
        return procedures.get(name);
    }
}

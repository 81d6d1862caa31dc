package io.kopra.core.routing;

/** What an admitted call waits for. The slow-request log has the names in lower case, and docs/operations.md lists them. */
public enum CallStage {
    LOADING_GROUP,
    FORWARDED,
    CONFIRMING_POSITION,
    AWAITING_WORKER,
    READING,
    AWAITING_ELECTION,
    AWAITING_EVALUATION,
    EVALUATING,
    AWAITING_TURN,
    REPLICATING
}

package io.kopra.testkit.model.takeover;

/** A clause of the takeover that a faulty variant of the model omits or gets wrong. */
enum Defect {
    NONE,
    /** The successor's ballot is above every other, as one promise for a whole shard would be. */
    BALLOT_ABOVE_RIVALS,
    VOTER_ACCEPTS_OLD_TERM,
    SKIPS_WITHOUT_TERM_MAJORITY,
    SKIPS_WITH_PLAIN_GRANTS,
    SKIPS_WITH_MARK,
    SKIPS_WITH_TAIL,
    SKIPS_WITH_BACKLOG,
    RESTART_FORGETS_TERM,
    COPY_OMITS_TERM,
    READS_WITH_PLAIN_GRANTS,
    READS_WITH_BACKLOG,
    COMMIT_IGNORES_SUCCESSOR,
    /** Only the ballots of the failed site wait for its successor. */
    RIVAL_IGNORES_SUCCESSOR,
    RESTART_FORGETS_SUBSTITUTION
}

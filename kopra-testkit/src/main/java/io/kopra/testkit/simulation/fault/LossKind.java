package io.kopra.testkit.simulation.fault;

import java.util.function.Consumer;

/** The faults after which the cluster may lose acknowledged commits. */
enum LossKind {
    FORCED_START(LossFaults::forceStart),
    MAJORITY_ROLLBACK(LossFaults::rollBackMajority),
    SHARD_ROLLBACK(LossFaults::rollBackShard),
    TOTAL_ROLLBACK(LossFaults::rollBackAllDisks),
    MAJORITY_LOSS(LossFaults::wipeMajority),
    WITHDRAWN_FORCED_START(LossFaults::withdrawForcedStart),
    BACKFILL_REBOOT(LossFaults::rebootInBackfill),
    SUCCESSIVE_RESTORES(LossFaults::restoreDisksTwice);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
    private final Consumer<Fault> injector;

    LossKind(Consumer<Fault> injector) {
        this.injector = injector;
    }

    void injectFault(Fault fault) {
        fault.affectsMembers = true;
        injector.accept(fault);
    }
}

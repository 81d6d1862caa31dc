package io.kopra.testkit.simulation.fault;

import java.util.function.Consumer;

/** Every fault that the simulator injects. */
public enum FaultKind {
    CRASH(ProcessFaults::crashProcesses),
    POWER_LOSS(ProcessFaults::cutPower),
    TOTAL_POWER_LOSS(ProcessFaults::cutAllPower),
    INTERRUPTED_RECOVERY(ProcessFaults::interruptRecovery),
    CRASH_INSIDE_ITERATION(ProcessFaults::crashInsideIteration),
    CRASH_AFTER_MESSAGE(ProcessFaults::crashAfterMessage),
    PLANNED_STOP(ProcessFaults::stopAfterResignation),
    POWER_LOSS_BEFORE_SYNC(ProcessFaults::cutLeaderPowerBeforeSync),
    PAUSE(ProcessFaults::pauseProcesses),
    PAUSE_INSIDE_ITERATION(ProcessFaults::pauseInsideIteration),
    SLOW_WORKERS(ProcessFaults::slowWorkers),
    WORKER_BURSTS(ProcessFaults::finishJobsInBursts),
    CLOCK_DRIFT(ProcessFaults::driftClocks),
    STOPPED_CLOCK(ClockFaults::pauseWithClocks),
    FAST_CLOCK(ClockFaults::accelerateClock),
    SLOW_CLOCK(ClockFaults::decelerateClock),
    WALL_CLOCK_STEP(ProcessFaults::stepWallClock),
    WALL_CLOCK_SKEW(TimerFaults::skewWallClocks),
    FAILURE_DURING_TIMER_CHANGE(TimerFaults::failTimerLeader),
    PARTITION(NetworkFaults::partitionNetwork),
    PARTIAL_PARTITION(NetworkFaults::cutRandomLinks),
    ONE_WAY_PARTITION(NetworkFaults::partitionOneWay),
    FLAPPING_PARTITION(NetworkFaults::flapPartition),
    PARTITION_AFTER_MESSAGE(NetworkFaults::partitionAfterMessage),
    FRAME_LOSS(NetworkFaults::loseFrames),
    MESSAGE_KIND_LOSS(NetworkFaults::loseMessageKinds),
    NODE_MESSAGE_KIND_LOSS(NetworkFaults::loseNodeMessageKinds),
    DUPLICATION(NetworkFaults::duplicateFrames),
    REORDERING(NetworkFaults::reorderFrames),
    LONG_DELAY(NetworkFaults::delayFrames),
    MESSAGE_REPLAY(NetworkFaults::replayMessages),
    LEADER_CHURN(ProcessFaults::churnLeaders),
    INTERRUPTED_TAKEOVER(TakeoverFaults::interruptTakeovers),
    TERMS_BETWEEN_ACCEPTS(TakeoverFaults::batchTermsWithAccepts),
    OVERLOAD(LoadFaults::overloadMachines),
    FALSE_LOAD_REPORTS(LoadFaults::falsifyReports),
    SLOW_SYNC(DiskFaults::slowSyncs),
    HUNG_SYNC(DiskFaults::hangSyncs),
    FAILED_SYNC(DiskFaults::failSync),
    HUNG_STORE(DiskFaults::hangStore),
    WIPED_DISK(MembershipFaults::wipeDisks),
    ROLLED_BACK_DISK(MembershipFaults::rollBackDisks),
    CORRUPT_WAL(MembershipFaults::corruptWal),
    ADDED_NODE(MembershipFaults::addNode),
    DRAINED_NODE(MembershipFaults::drainNode),
    DECOMMISSIONED_NODE(MembershipFaults::decommissionNode),
    REPLACED_NODE(MembershipFaults::replaceNode),
    DEPLOYMENT(DeploymentFaults::deployVersions),
    REPLICA_LIMIT(MembershipFaults::limitReplicas),
    SHARD_RESET(MembershipFaults::resetShards),
    DAMAGED_LAST_FRAME(MembershipFaults::damageLastFrames),
    FAILURE_DURING_MOVE(MembershipFaults::failDuringMove),
    STALLED_ROWS(MoveFaults::stallRows),
    ROWLESS_CUTOVER(MoveFaults::failRowlessCutover),
    LOST_VOTE(MembershipFaults::loseVote),
    REPEATED_INCARNATION(RollbackFaults::repeatIncarnation),
    FULL_DISK(DiskFaults::fillDisks);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
    private final Consumer<Fault> injector;

    FaultKind(Consumer<Fault> injector) {
        this.injector = injector;
    }

    void injectFault(Fault fault) {
        injector.accept(fault);
    }
}

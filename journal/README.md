# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code of its
time, so its names and figures can be outdated. [The manual](../README.md#documentation) describes the product, and [bugs/](bugs) has a file for each bug.

## Replication and reads

- [Where a group's protocol state lives](replica-state.md)
- [Change lists and leases](coordinator.md)
- [Adaptive readers, or every full replica](readers.md)
- [Leases that survive one wrong clock](two-clocks.md)
- [Takeover and hand-back by shard](takeover.md)
- [The first write after a restart or a failover](first-write.md)
- [Candidates that displace each other](election-contests.md)
- [Proposal batches](proposal-batches.md)
- [The cost of retiring an entry, and why the budget is lost at 0.7 core](retirement.md)
- [Contention and saturation on one group](contention.md)

## Positions, transactions and queues

- [History ids instead of position jumps](history-ids.md)
- [Client positions](client-positions.md)
- [Shard generations: exactly-once messages after a loss of commits](shard-generations.md)
- [Queues](queues.md)
- [Counting dead letters](dead-letter-counts.md)
- [Transaction ids](transaction-ids.md)
- [Transaction ids across a restore](restored-ids.md)
- [What deleting a group removes](group-deletion.md)
- [Streamed values](streamed-values.md)
- [Tuple key encoding](tuple-keys.md)
- [Watch](watch.md)
- [Who deletes the chunks of a streamed value](streamed-value-references.md)
- [Hidden entries](hidden-entries.md)
- [Retryable refusals](retryable-refusals.md)
- [Slow optimistic transactions](slow-transactions.md)
- [Tables, indexes and jobs](tables.md)
- [Timers](timers.md)

## Failure and overload

- [A failover under load](failover.md)
- [Overload](overload.md)
- [Slow and restarted machines](slow-machines.md)
- [Catch-up, snapshots and half-accepted positions](catch-up.md)
- [The return of a site: standby, log stream and shard log](log-stream.md)
- [The bounds of a node's memory](memory-bounds.md)
- [One memory pool](memory-pool.md)
- [Keeping heavy requests from delaying other groups](workload-isolation.md)
- [A rate limit for a certificate that overloads a node](certificate-limits.md)
- [What sustained the overload after an outage](outage-cost.md)
- [One rule for successors](successors.md)
- [One witness in an outage, and replica limits](one-witness.md)
- [Commits that go straight to the serving site](direct-commits.md)
- [One admission queue](admission.md)
- [Pacing a catch-up by the peers' load](catch-up-pacing.md)

## Membership and lost data

- [Moving shards](membership.md)
- [The map that its own shard cannot commit](map-fallback.md)
- [Moving data in bulk](bulk-transfer.md)
- [A starting node must not vouch for its own disk](start-up.md)
- [Detecting an old, empty or corrupt disk](disk-loss.md)
- [A barrier before `erase-deleted`](erasure-barrier.md)
- [Branches of the shard map](map-branches.md)
- [One check for every transition of the shard map](map-transitions.md)
- [Ending a fork without losing either side](fork-handling.md)
- [A model of learners and rebuilds](learner-model.md)
- [Moves and rebuilds that cost no vote](moves.md)
- [Rolling upgrades](rolling-upgrade.md)
- [Forks that the outage record hides, and rows that the scrubber rejects](unequal-forks.md)
- [The assignment of shards to nodes](assignment.md)
- [Distributing maps and probes](map-distribution.md)
- [1,000 nodes, and the peak through a ten-minute outage](scale-runs.md)

## Storage

- [The write-ahead log](wal.md)
- [The row store](row-store.md)
- [A store with a tree for each group](group-store.md)
- [The write side of the group store](store-writes.md)
- [Compaction, and what else a stored key costs](compaction.md)
- [The row cache, and short jobs](row-cache.md)
- [Data beyond memory](large-data.md)
- [An instrument for the aged store](aged-store-benchmark.md)
- [Tuning the aged store](aged-store-tuning.md)
- [Values outside the pages, batched reads and the erasure sweep](value-separation.md)

## Speed

- [The baseline](baseline.md)
- [Throughput per core](speed.md)
- [The protocol's half of the data path](data-path.md)
- [The read path](read-path.md)
- [Why writes missed their budget on small machines, and the loop's pacing](write-tail.md)
- [The event loop: batching, workers and socket reads](event-loop.md)
- [The reactor: sockets on the protocol's thread](reactor.md)
- [Several event loops in one process](several-loops.md)
- [Pinned threads, and what a wake-up costs](pinning.md)
- [Prefetching replicas](prefetching.md)
- [Cold and deoptimized JVMs](cold-start.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The loop's interval, and the timing of votes](iteration-timing.md)
- [Workloads that were not tuned](untuned-workloads.md)
- [Where late writes wait](stage-histograms.md)
- [Where the time goes in `mail`](where-time-goes.md)
- [Reads, procedures and the WAL on the loop's thread](run-to-completion.md)
- [The priority of background threads](background-priority.md)
- [Short and rare collections](short-collections.md)
- [Several members on one machine](several-members.md)

## Connections and procedures

- [Client transport: batching, failure detection and outcomes](client-transport.md)
- [Peer connections and TLS](peer-connections.md)
- [A procedure that kills its node](procedure-isolation.md)
- [What counts toward a procedure's timeout](procedure-timeout.md)
- [The lifetime of connections and calls](connection-lifetime.md)
- [Name resolution](name-resolution.md)
- [Deploying procedures, and revoking keys](procedure-deployment.md)

## Backups

- [Backup](backup.md)
- [A consistent cut of groups and queues](backup-cut.md)
- [Backups that the nodes write](backup-repository.md)
- [The repository's commit protocol](backup-commit-protocol.md)
- [Which backups `prune` keeps](backup-retention.md)
- [What S3 does that the test servers did not](backup-s3.md)
- [Erasing deleted data from a repository](backup-erasure.md)
- [What an incremental backup may reuse](backup-pack-checks.md)
- [Which caveats of the backup manual were bugs](backup-caveats.md)
- [The change feed, and restoring a group to any time: not built](change-feed.md)

## Mail

- [The rows of a mailbox](mail-layout.md)
- [UIDs and change numbers after a restore](mail-resets.md)
- [Which parts of James the mail server uses](mail-server-on-james.md)
- [One request for each mail command](mail-server-round-trips.md)
- [UIDVALIDITY and repeated deliveries across a restore](mail-server-restores.md)

## Tools, measurements and checks

- [The local cluster, its proxy and the launcher](local-cluster.md)
- [The console's data](console.md)
- [The load generator](load-generator.md)
- [Workloads for large bodies, uneven homes and the loss of one node](failure-and-body-workloads.md)
- [Comparing with other stores](comparison.md)
- [Separate machines](scale.md)
- [The deterministic simulator](simulator.md)
- [Mutation testing of the simulator](mutation-testing.md)
- [The independent check](audit.md)
- [Review of the changes since d36893c](code-review.md)
- [The final check of 0.5.0](final-check.md)
- [The final check of 0.6.0](final-check-0.6.0.md)
- [The final check of 0.7.0](final-check-0.7.0.md)
- [A safety checker for lost and forked histories](lost-histories.md)

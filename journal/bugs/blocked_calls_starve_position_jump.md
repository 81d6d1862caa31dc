# blocked_calls_starve_position_jump

**Found by** an independent model testing the fix of [tails_block_jump_map](tails_block_jump_map.md).

**Symptom.** Three sites with 900 MiB nodes: c1 is killed, and a1 is rebooted and forced to start, while clients retry 2,000 puts of 100 KB at a1.
`node force-start` failed with `UNAVAILABLE`, and no site committed a write until the clients stopped, in 3 of 3 runs. With 250 puts it passed.

**Cause.** Calls that wait for a position jump stay in `CallTable` until their deadlines, and retries replace them. They filled its byte limit, so it refused the write of the shard map that has the jump.

**Fix.** These are the limits that a read or write of the map passes, at its origin, its leader and its voters:

| Limit | Change for the system group |
|---|---|
| `CallTable`: bytes, and the backlog of loads. Forwarded calls pass it too | A reserve of an eighth of the limit and one call. It is no exemption, because admins can read the group |
| `ReplicaCache.tryWithReplica`: payloads that wait for loads | Exempt |
| `RunningNode`: peers' messages during a backlog of loads | Exempt |
| `TailLoader`: a FIFO queue, with one load per settle interval while tails fill the heap | Bypasses the queue |
| `Acceptor`: one large accept per settle interval while tails fill the heap | Exempt |
| A leader's tails, elections and write window | None: already exempt |
| `JobQueue` permits, the disk backlog, `ReplyQueue`, link queues, the server's `RequestQueue` | None: they drain without a commit. A call that waits for a jump holds no part of them |
| `RepairPacer` and snapshot transfers | None: a fetch for a request or a needed vote is not paced, and a site without rows forwards the call |

**Cost.** A node's requests in progress can exceed their limit by that reserve, and its tails by the system group's tail.

**Tests.** `JumpScenarioTest.jumpCommitsWhileBlockedCallsFillEveryNode` and the three tests of the system group in `TailLoaderTest` fail without the fix.
`JumpScenarioTest.pendingReadsOfTheSystemGroupAreBounded` checks the reserve's bound. The exemption in `RunningNode` has no test.
Only the limit of `CallTable` was shown to block the map on real processes; the others were found by reading.

**Real processes.** Before the fix, the tester's case committed nothing for 45 s. With it, `force-start` succeeded, and a write committed within 6 s of a running majority, in 2 of 2 runs.

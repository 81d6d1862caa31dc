# A node that returned to an earlier state with a valid disk proof lost a commit

**Found by** the review in [start-up.md](../start-up.md), as a limit. An independent model testing known bugs showed it on real processes, and found a second way to it that needs no snapshot.

**How it showed.** With b down, a and c commit. c returns to an earlier state, a is cut off, and b and c serve without the commit and reuse its position.

## A moved directory: fixed

The proof's name was a hash of the directory's path. A run in a copy at another path left the original's proof valid. The name is now a hash of the boot id, the cluster id, the member id
and the member's address, so any run of the member on this host replaces it. A moved directory also starts with no `force-start` now.

- **The address** is in the name because tests that run at once share a cluster id. A directory starts only under its own address anyway.
- **Two processes of one member** on one host, such as a node and its copy, would write one mapped file and could pair one's run id with the other's sequence. So each process puts a new
  file in place. It does so at its first sync. My first design did it at the start; a copy that never got past `starting` would then have frozen the real node's proof, which would have passed an old disk.
- **Containers that share `/dev/shm`** (a lead, by reading) overwrote each other's proofs if their paths were equal, and deleted them as orphans if not. The new name ends the first. A proof
  now records its host name and mount namespace, and only a process with the same ones frees it.

A directory that runs on another host and then returns is still not covered. That needs `force-start` or every peer's answer on the other host.

**Cost.** The proofs of 0.2.0 are not read, so the first start after the upgrade counts as a reboot. Test: `MappedDiskProofTest`.

## A snapshot of the whole machine: no fix keeps majority quorums

The report's argument holds. Take two runs with three sites, in which b is down from the start. In the first, a and c commit, c returns to its snapshot, and a is cut off. In the second, the write is never sent,
c is paused for as long, and a fails. When b returns, its state and c's are the same in both, and so is every message that they get. They must serve in the second run, where only a has failed, so they serve in the first.
More generally, any two quorums that share one voter fail this way. The argument assumes that c has no input from outside the snapshot, so I went through those:

| Input | Why not |
|---|---|
| The wall clock: a proof that is N minutes old counts as none | A process that was merely down for N minutes could not restore a majority, which makes one failure an outage. And it would rarely help: a snapshot that contains `/dev/shm` contains the running process, which votes before NTP has stepped its clock |
| The wall clock minus the uptime, which a long stop does not change | The same race. Every clock step or paused machine would also count as a reboot |
| The hypervisor's generation id | I know of no way for an unprivileged process to read it, and had no hypervisor to test with |
| A client's last position | Helps only that client, and only in that group |
| Quorums of a majority plus one | Three sites would tolerate no failure |

## What is narrowed

Going through the first row showed that the case was much wider than reported. A process that a snapshot takes back keeps its run id, and peers ignore a sequence that decreases, since lanes reorder frames. So it
was never detected, **even with all peers up**. Each frame now carries the highest sequence that its sender has seen of the receiver, at a cost of about five bytes. A process that has not got that far sets its
data aside before it handles the frame. Every quorum needs a frame from each of its members, so the node cannot be in one with a peer that saw the lost votes.
`UnadmittedSenderScenarioTest` shows the rule with an edited sequence; no real process was restored from a memory snapshot.

## A second reader's verdict: the argument holds, but the detection had a hole

Another model, which had not written the argument, tried to refute it. A refutation needs something that differs between the two runs and reaches b or c before they serve.

| Attempt | Result |
|---|---|
| a tells b of the commit, or waits for b while it is up | b is down throughout, and the commit must not wait for it. If b is up, c's next heartbeat tells it anyway |
| Nodes that are no voters of the shard, such as c's neighbor, record c's progress | A site may have one node. With more, they may be down with b, and to wait for them makes them voters |
| c notices that all its connections have ended, and then asks every peer | They end in the second run too, where c was cut off or paused |
| c makes each vote depend on fresh randomness or on its clock | Only a has seen the result |
| c writes its proof to storage outside the machine | That works, but it is a fourth voter, or one more service whose failure stops c |

So no rule within the cluster prevents the loss, and only an input from the hypervisor could. None was tested.

The claim that the node is rebuilt when the peer returns was false for a running process. The check compared two counters, and c's goes on growing while c serves with b. After as many batches as it had lost, a saw nothing wrong:
c was never rebuilt, no comparison followed, and a's cursors skipped c's reused sequences. That is the usual case, since the loss needs c to serve without a.

Each frame now also has a **paced sequence** for its receiver: the synced sequence at the time when that receiver last returned the previous value. It stands still while the receiver is silent. So the value that a returns
stays above c's, however much c writes. a stores it with its record of c, so a's restart does not lose it. It needs one frame in each direction after a lost vote; until then only the counters apply.

| Option | Why not |
|---|---|
| A random tag for each batch, which the peer returns | c must remember every tag that a silent peer may hold, with no bound |
| A counter of round trips | It grows in an idle cluster, so snapshots of all machines at slightly different times would set a majority aside with no vote lost |

**Cost.** About ten more bytes a frame. **Test:** `UnadmittedSenderScenarioTest.snapshotIsDetectedAfterTheProcessHasPassedTheLostSequence`, with an edited frame; it fails without the rule.

**Not done.** Positions do not jump when such a fork is found, so a position from the discarded history may still be accepted as a base.

## What remains

It needs a snapshot, and the absence of every peer that saw the lost votes. When one returns, the node is rebuilt, and `set-aside/REASON` says that commits may be lost. The scrubber then compares all
groups and ends each fork ([k9](k9_diverged_replicas_never_repaired.md)).

**Test of the open case:** `ForkScenarioTest.commitSurvivesASnapshotThatIncludesTheDiskProof`, which is expected to fail.

## Since 0.6.0

The fork is still not prevented. It is now detected when the sides meet, the discarded side is saved and reported, and its positions are refused: see [fork-handling.md](../fork-handling.md).

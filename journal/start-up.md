# A starting node must not vouch for its own disk

## The problem

The check in [disk-loss.md](disk-loss.md) counted the starting node toward its own majority. Five sites: kill d and e, copy c's
directory, commit, put the copy back, cut off a and b, start c, d and e. On d36893c a current read at c returned the old value, and a second
commit was acknowledged at position 2. The simulator could not find it, because it turned each loss that some peer had not seen into a wipe.
The campaign likewise waited until every peer had seen past the copy. Both had been fitted to the documented limit.

With the same script, c now stays `starting`, both requests get `NO_MAJORITY`, and after the heal c is rebuilt and reads the new value.

## The proof

| Option | Why not, or why |
|---|---|
| No proof: every restart asks more than a majority | A crash during an outage would need an operator |
| A marker for a clean stop, on the disk | A copy has it too |
| Written by the WAL thread, bound to the log id | Needs a hook in the storage engine. A disk that has since run on another host has the same log id |
| Written by the event loop before a sync's actions, bound to the incarnation's random id (chosen) | Two stores to a mapped page for each batch. The comparison is in the core, so the simulator runs it |

A disk that is behind its proof is treated as having none, and is not set aside for that alone. Otherwise restoring every node from one cold copy
would empty the cluster. One site has no peers to ask, so there it waits for the operator. One case remains that no local proof can
exclude: a disk runs on another host, is rolled back to the moment at which it left, and returns to the first host, which has not rebooted.

My first version kept an old proof during a resync. The node votes for about a second before it has a new one, so a second rollback, to the disk that the
old proof attested, passed. A review found that; the proof is now erased first.

I also thought that a kill between an incarnation's first batch and its proof was too rare to matter. Two seeds of 30,000 hit it, and a mere crash then
needed as many peers as a reboot. The earlier proof now counts if each later incarnation wrote only that batch.

## Without a proof

Comparing WAL sequences shows only what the answering peers have seen. The leader may be the only one that saw the vote.

| Option | Why not, or why |
|---|---|
| Rebuild under a new member id | A power loss would cost a full copy, and a cluster that reboots has no sources |
| Every frame carries its sender's view of all peers' sequences | A cost on each frame, and it still misses undecided entries |
| Mark the groups that peers list, and vote at once | A marked group must not promise. If the only holder of a half-accepted entry dies, it never can |
| Run the shard copy over the existing data, for the groups that can matter (chosen) | Each copied record only raises a replica, so the code existed |

The resync needs listings from three verified sources of five, or from all. A source lists a group if its header is newer than the
node's change-list cursor for that source, or it has a tail, or a promise above its accepted ballot. I first used the source's synced
sequence as the bound. That is wrong: the source may since have dropped a list entry because the node held it, in a batch that is now lost.
A first round asks each source which shards have such groups, since 4,096 listings, 64 at a time, would add 64 round trips to every `kopra init`.

**Wrong guess: no resync is needed if every peer has kept running.** Each has then noted every vote that it counted. But the node also counts its
own vote, acknowledges the client, and may lose that batch before any frame has mentioned it. Such an entry is still a tail at the
peers, so this case lists only tails and promises. It also needs each frame's sequence to be read when the frame is sent. It was read when
the frame's first message was added, so a frame could carry a vote that it did not advertise.

## Fencing the lost votes

A leader may hold a lost vote, or have yet to receive it, and join it to a vote that a source casts after its listing.

| Option | Why not, or why |
|---|---|
| Votes carry a vector of incarnations, as in "Recovering Shared Objects Without Stable Storage" | Changes the busiest messages and every tally, for a rare event |
| The sources ignore the unreachable peer until it acknowledges the restart | More durable state, which can be rolled back too |
| Every peer ignores the old incarnation from its answer on (chosen if all answer) | The votes that it already holds are covered by the sequence that it reports. Needs no majority, so a rebooted cluster returns |
| A new epoch with the same members (chosen otherwise) | Leaders already drop an old epoch's votes. Costs one map version, and needs the system shard |

The request for an epoch first went only to the controller's address. A scripted test that cut that one link hung, so any receiver now passes it on.

A node that has resynced is still rebuilt if a returning peer has seen past its disk, because that peer's cursors name sequences that are now reused.

## Which test needs which clause

Each variant was built in turn and run against `StartupScenarioTest`.

| Variant | Result |
|---|---|
| The node trusts its disk, as before | 9 of 16 tests fail; four with a stale read |
| Any proof counts, whatever its sequence | Stale read |
| The proof is written before the resync | The old disk restarts and runs |
| Sequences are compared, and nothing is fetched | The committed entry is missing |
| Unverified peers count | Two rolled-back nodes run |
| Only verified peers count | A rebooted cluster never runs |
| Empty peers do not count as answers | The same, with one disk lost |
| No new epoch; or no fence at the answer | Each fails its test of a commit on two disks and the lost vote |
| Changed groups, tails or promises are not listed | Each loses that vote |
| The frame's sequence is read early | A frame advertises less than its votes |

The last four variants first survived. A header's sequence is that of the batch that stores it, so every recently changed group was listed anyway.

Random seeds found three faults, all of liveness. A former voter had no round trips to sort its sources by. A source that answered and then lost
its disk was awaited forever. Requests of two incarnations displaced each other's registration for a checkpoint.

## Measured

Five local nodes of 1 GiB, 4,096 shards, `bench mail --groups 20000 --rate 1000`, on a machine with a load average of 30 to 50 on 32 cores.
One run. A reboot is a kill and the deletion of the proof; the time is from `starting` to `running` in the log, in a cold JVM. The run verified.

| Reboot | Time | Groups compared | Bytes fetched |
|---|---|---|---|
| One node, down for 10 s | 5 s | 2 | 13 KB |
| The same while another site is down | 11 s | 4,345 | 4.5 MB |
| All five | 11 to 14 s | 20,001 each | At most 207 KB |

The last row compares every group that was changed within the redo window, because of the header's sequence above. The sequence of the last record would make that
a few hundred.

That reboot was mostly round trips: 4,096 shards, 64 at a time. On small virtual machines it took 22 to 70 s or more. A resync now runs 512 copies at a time.
With 10,000 groups on the same busy machine, one run each, the reboot of all five went from 11 to 14 s to 5 to 7 s.

## Seed 9053386: an error in the checker

One of 100,000 seeds at 3117b3f reported `agreement`. Leader a's disk finished the sync of its own accept of position 12, and 54 us later, before the
event loop had heard of that sync, a was killed and the frame damaged. Its proof rightly ended at the batch before, so it started with no resync. To the node this is a
torn write. c accepted 12 three milliseconds after the loss, and the checker added a's erased vote to c's and called 12 chosen. No node counted that vote, 12 was never on two
disks at once, and it was never committed, acknowledged or read. Round 3 then replaced it.

The checker now withdraws at the rollback a member's lost votes for its own ballots, which only the stopped process could have counted. Its votes for other
ballots stay until it acts again, since a leader may still count them. The product, the seed and the faults are unchanged. Had c accepted within those 54 us, the checker would still
report it; that would be the same false report.

## The cost of the fixes for wrong answers

d36893c against 5104ccd, which has this rule, the two clocks, the position and backup fixes, and also the memory reservations and procedure supervision. Five eight-core machines each ran a whole local
cluster four times in mirrored order: `mail` at 15,000 a second on 30,000 groups, 15 s after 45 s of warm-up.

| Build | Transactions per core-second, two runs on each machine | Mean | Median |
|---|---|---|---|
| d36893c | 3,966, 3,747; 3,843, 4,250; 3,810, 3,843; 3,521, 3,583; 3,561, 3,530 | 3,765 | 3,779 |
| 5104ccd | 3,850, 4,856; 3,833, 4,012; 3,681, 3,735; 3,417, 3,326; 3,276, 3,443 | 3,743 | 3,708 |

That is 0.6% more CPU by the means and 1.9% by the medians. One fast run helps both: on the other four machines it is 3.2 to 5.5%. So the limit of 3% is not shown to hold, and the fixes were not timed apart from the rest.

## Why a power loss of all sites took so long

Reproduced on five four-core machines at 30,000 a second: the nodes resynced for 14 to 19 s, and each compared 85,000 groups.

| Cause | Change |
|---|---|
| A header's sequence is that of its write-back, so the checkpoint before a listing put the whole redo window in scope | A ring of the latest records' key prefixes, which recovery rebuilds, names the groups that changed after the cursor |
| Each source scanned all its headers twice for each rebooted peer, which grows with the number of groups | The same ring, and an index in the store of the groups with a tail or an unused promise |
| Refusing the clients' retries took over half of the loop's time, with an exception for each, and clients go before the bulk lane | No exception, and a client sends a starting node one request at a time |

A source still scans if the cursor is older than its ring or its replayed WAL, or if its data came from format 1, which has no such index. `resync_scans` counts that.
A group that caught up after an outage keeps a promise above its accepted ballot until its next write, so a reboot soon after a long outage compares all of those. A promise that only a mark
or a term has raised is no vote and could be left out. That changes the safety argument, and I did not do it.

**My first version could lose a commit.** It fixed the changed groups at the summary and read the undecided ones at each listing. A tail that was committed in between was in neither set.
4,340 seeds passed; an auditor found it by reading. `nodeFetchesAnOldTailThatItsPeerCommitsBetweenItsSummaryAndItsListing` fails on d9cdb88.

With these changes and an auditor's fix to the term table (72ccd99), the same run compared 4,000 to 7,000 groups with no scan. All nodes ran 14 s after the kill, against 24 s before; 6.5 s of that
was the start of the JVM and the replay. **The problem is not solved.** The auditor's real power loss at 60,000 a second, soon after a slow disk and another reboot, stalled for 62 s, with about 22,000 groups,
at most 10 MB and no scan. Untested suspects: the clients' retries still starve the bulk lane; 512 copies repeat each listing after 1 s, which adds to a slow source's queue. No run had more than 200,000 groups.

## Two smaller findings of the audit

**`status` withheld "fully replicated" under load.** Three conditions were nearly always true at some node: a group was marked because a change list had overtaken its entry; a stored list named an accept whose vote
was merely late; and a peer had not read that list yet. Each now counts only once it is old. When no accept is in flight, the lists are judged as strictly as before. At 60,000 a second with no fault, about three samples in four now say it.

**Idle frames of 2.9 KB.** Each lease message carries the term table. A resync added 8 to each shard's term as that shard finished, so an interrupted one left hundreds of ranges, and later ones kept them. That fits the audit's
second power loss, but is inferred. A renewal now takes the highest term of any shard. A scripted test shows that the ranges merge; I did not measure idle frames on real processes.

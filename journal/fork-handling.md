# Ending a fork without losing either side

## The problem

A voter that returns to a snapshot of its memory and disk can vote for two histories, and [no rule prevents that](bugs/k3_snapshot_with_disk_proof_loses_commit.md). What followed was worse than it had to be.
In an independent model's runs on real processes, the scrubber discarded one side, `kopra status` showed no problem, and a write on the lost position committed.
Once the safety checker modelled forks, it also showed that a replica applied the other side's next entry to its own rows, and served the mixture.

History ids refuse the write. This entry covers the rest: detection, keeping both sides, and the report. [docs/forks.md](../docs/forks.md) is the operator's view.

## Detection

Two states at one position conflict if their ids differ, and an entry names the id before it. That leaves logs of different lengths whose entries in between are trimmed. It is the usual case:
with three sites, two of the three placements include the restored node, so one side has both full sites and trims at once. The other side's witness then looks as if it merely lagged.

| Option for a gap | Verdict, by reasoning |
|---|---|
| Save whatever a skip discards | After a long outage that is the rows of millions of groups |
| Compare the ballots of the two entries | A leader that is restored with its memory proposes both sides in one ballot |
| Record where the current leader's run began | The next leader or the next outage replaces the record, and the restored node's failure is that outage |
| **For each site, the position at which the proposers last stopped hearing it** | Chosen |

The rule: if the later state's last outage of a site began at or before the earlier state's position, the earlier state must have the same value. It is a function of the log alone, so it has no false
positives, whatever the failure detector does. The sides of a fork do not hear each other, so it rarely misses one. A group that was never written during an outage has no extra bytes.
Others have 4 to about 18 in each state, which can move a header to a second slot of its cache. I did not measure that.

Every control message carries its sender's position, id and outages, and one gate drops those that conflict. The messages of an ordinary commit did not grow.

| Path without a control message | Rule |
|---|---|
| An accept | Its entries must follow the committed one. Otherwise the voter raises its promise, and the leader's election compares the histories |
| A stable notice, or an empty accept of another ballot | A witness with retained entries ignores it until it has compared with the sender |
| A page of the log stream | The group is left out, and its voters are probed |
| A stable notice of the log stream | A witness with retained entries ignores it unless its log has the history id that the notice names |
| A shard copy | The joiner ignores the sources of other histories. Waiting for them would need new messages, and could block a recovery |
| An idle group | A change list that names an accept of a site that this replica saw absent starts a probe. So do retained entries that cannot become stable although the absent site is back |

The system group was exempt at first, since maps have their own hash chain.

## Resolution

| Option | Why not |
|---|---|
| The next entry wins, and a replica that it does not follow drops its rows | The winner's only rows may be on the restored node, which sets them aside. The group then has no rows |
| Save a copy, and go on applying | It serves a mixture under the other side's history id |
| Leave it to the scrubber | It needs two live full replicas at one position, and cannot see a witness's side |
| **A replica with rows rejects each lower one, which saves its data and resets its log** | Chosen. The reset may lower the commit position, which a witness with the longer log needs |

The order is rows, then length. A replica is rejected only by one that is higher, and resets only if it has not changed since, so the highest never resets. It resets to the winner's stable position:
the commit position would claim that entries are stable which one replica holds.

## Entries that are overwritten in a tail

If the restored node led a write, its follower may have the acknowledged entry only as a tail. Another ballot then overwrites it, exactly as after any failed proposal. I tried to tell the two apart by the
sets of absent sites, and failed: a leader and one follower that are cut off from three sites leave the same evidence.

So for ten minutes after a restart or a lack of a majority, a node saves each tail that is overwritten, or skipped with no proof that it was committed, unless this process proposed it. It deletes the copy once all members of the shard answer, and reports it if one is rebuilt instead.
A disk that fails within minutes of an overwritten tail gives a false report. That seemed better than a last message from the restored node, which stops as it sends it.

One case has no evidence at all. If no peer has seen the leader sync a vote after its snapshot, the restored node equals one that crashed before it synced its own accept. My first scenario hit this by accident.

## Where the copies are

| Option | Verdict |
|---|---|
| A replicated group | It would move by itself, but needs a majority during the repair, enters backups, and a tail must be saved in the batch that overwrites it |
| Files | A new interface for the core and the simulator, and a second order of syncs |
| **Pages in the store's metadata, through the WAL** | Chosen. The record that reports a copy and the discard are in one batch. Erasure now also compacts that column family |

Copies do not move with their shard. A drained node stays a member and reports them, and its removal is refused. A transfer would have to hold up the removal, for a case that one refusal covers.

## What the simulation found in my first version

`ForkSimulationTest` forks twelve groups with random placements, with writes in flight, and with crashes and lost frames during the repair. Each acknowledged write must be in the kept rows or in a copy.

| Bug | Seeds |
|---|---|
| A leader learned the other side's entries over its own tail, with no higher ballot, and acknowledged its own writes for those positions | 2 of 300 |
| The restored node answered the lease requests of the peer that had seen its lost votes, until that peer's report arrived | 2 of 150 |
| A witness trimmed its side after the other side's stable notice or empty accept. I had assumed that the probes always come first | 3 of 300 |
| A rejected replica with a full disk went on rejecting the winner's witness, which saved a copy every second | A scenario |

Real processes found one more, in 2 of 3 runs with the restored node as the home. Its follower had the acknowledged entry only as a tail, and skipped it. Neither state had an outage, because the script writes within
the 1.4 s before a suspicion, and a started node assumes that its peers answer. My simulation always waited for the suspicion. A site now counts as absent after 0.7 s or until its first heartbeat, every unproven skip saves
the tail, and half of the seeds do not wait. Two of 20 such seeds failed before.

A slip then showed the rule's weakness: with a flag that flapped in every tick, later outages replaced the telling ones, and 13 of 200 seeds lost a commit.

## Faulty variants

`SavedCopyScenarioTest` and `ForkSimulationTest` fail for each of the bugs above. [Unequal forks](unequal-forks.md#faulty-variants) has the later variants.

## What remains

- The limits in [docs/forks.md](../docs/forks.md#limits).
- A witness of the kept side that a doomed full replica rejects first saves a needless copy.
- The simulator restarts the restored process with its watermark. No test resumes a process from a real memory snapshot.
- The scrubber keeps its rules for forked placements, which a fork from before history ids still needs.

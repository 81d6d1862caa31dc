# A safety checker for lost and forked histories

## The problem

The checker kept one list of chosen entries for each group, so any permitted loss was a violation. 31 calls in the tests removed it, and no seed
had a forced start, a rollback of a majority or more than 6 shards. The design review found acknowledged messages that were never applied, in exactly that gap.

## Options

| Option | Verdict |
|---|---|
| A test declares that a group may lose commits | Not built. It excuses a bug that loses more than the fault destroyed, and a seed cannot know what to declare |
| Truncate the list, and undo the queues | Not built. A skipped member still answers snapshot reads from the lost entries, and either side of a fork can win |
| A tree of states with one durable path | Chosen. Each entry is checked against its parent, so nothing is undone |

## The model

`HistoryTree` has every state that a group has had. Each new state must extend the *durable* path. Only a `PermittedLoss` shortens that path, to what the surviving
disks can rebuild: their highest log, or their latest rows if trimmed entries exist nowhere as rows.

`LossTracker` derives the events from the injected faults and the operator's commands. A rollback counts only while a majority lacks votes *at the same time*.
Otherwise two successive rollbacks would excuse a node that had failed to fetch its votes. A run without a loss fault fails if any loss was permitted.

After a permitted loss in a shard, these checks are weaker there:

| Check | Relaxation | Reason |
|---|---|---|
| `commit rule`, `retention` | Skip the entries from before the loss | Their receipts and rows may be gone |
| `agreement` at an accept | Skips voters in an epoch from before the loss; `lost commit` still applies | The others have forgotten their ballots |
| `refused commit` | Skips requests from before the loss that did not survive | A lost state may have refused them |
| `stale read`, `data order` | A read may miss an entry that survived only in a tail, until the next commit | Its proposer may have survived, and does not know of the commit |
| `exactly once` | An action runs once for each entry that sent it | A sender may execute a lost commit again |
| `queue exactly once` | A consumption that the receiver has lost still counts | The sender was told of it |

After a snapshot of memory and disk, the durable path also stops where a voter's log contradicts it, until that voter is repaired.

Not checked: that the reset token changes after a forced start that lost nothing, or after a declared rollback. The checker only permits those changes.
It requires one after a recovery, a restore, a deletion, and a forced start that lost a state which a client had read.
`BackupSimulation` has its own workload and runs without this checker.

The checker takes about 14% of a run's CPU time, in a profile of 250 seeds.

## Does it find the lost messages?

The checker and the faults ran on the product code of 67bee3aa, with a loss in every seed. That version of the checker matched responses by their rows, since there were no history ids.
It was not committed, so these seed numbers give other runs on any commit.

| Faults | Seeds | With lost messages |
|---|---|---|
| First version | 1 to 1,200 | 1 (1097) |
| Half of the losses in larger clusters roll back one shard | 1 to 2,000 | 4 (60, 932, 1097, 1713) |
| Longer outages, more reboots, and 30% of the runs without other faults | 1 to 1,000 | 7 (168, 431, 453, 489, 671, 690, 810) |

Three of the last seven violate `queue exactly once`, and four `queue order`, because a later message passed the lost one. With the wall-clock steps set to 0, six pass, so they are the review's defect.
Seed 810 loses a message with right clocks; its cause was not traced. With losses in a fifth of the seeds, the rate is about 1 in 700, so the 200 seeds of `mvn verify`
would mostly miss it. With shard generations, none of over 8,000 seeds with losses lost a message.

## What the seeds found in the new design

| Bug | Fix |
|---|---|
| After a forced start, only a witness knew a group's stable position. The resync dropped the last rows for a snapshot that nobody had. The group never served again, and no join of its shard finished | The node waits with its rows, and a forced start goes on from them (`CopyPage.keepLastRows`) |
| A node ignored the clock of a peer whose incarnation was rolled back. With a minority down, its commits waited for ever | `PeerClock` follows any new run |
| A leader repeated a lost ballot, in which a survivor had a mark beyond its log. The mark never cleared | `Repairer.endRepeatedBallot` |
| A watch delivered changes that a recovery had replaced, before it was refused | `ChangeHistory` links only records whose ids match |
| A forced node that ran a recovery gave itself up, and no member could change the map | It stays until the recovery hands over |
| A recovery handed the map to a majority without the system group's rows | It hands over once no admitted member joins that shard |
| `node recover` waited for ever if the first survivor lacked the newest map | It takes the first that has it |
| During a recovery, a lagging survivor dropped the last rows on the word of a witness, and the group came back empty | `Learner.dropsLastRows` |
| A recovery whose map became provisional was never confirmed | `MapPlanner.hasSilentMajority` |

For the first, setting `is_recovering` at the eviction was the first idea. But the forced node drops its rows in its resync, before any map, and the group would wait for a replacement node.

## Wrong guesses

- **The first fix for the lost rows trusted a resync's listing.** That omits unchanged replicas, so a rebooted node without rows waited although three sites had them. One of 2,000 default seeds showed it. The deciding listing is now a full one.
- **Frames in transit survived a rollback of all disks,** and made every node set its data aside. Real connections end with their processes, so the fault now discards those frames.
- **The highest map version is not the live map** after a rollback with a wrong clock, and neither is the last new one. A map from before a loss counts again once a node adopts it.
- **Grants were matched by incarnation,** which a rollback repeats. That gave false `commit rule` violations.
- **The simulated operator restarted nodes that were stuck.** No manual says so, and it hid the first two bugs below. It no longer does.

## Open

- A running node reports the branch of a starting one as a conflict until it restarts, if a recovery's executor is lost before it has sent its map.
- A forced node that loses its majority ignores the peers that it skipped, and they wait for it.
- A rollback can repeat a ballot, since incarnations are counted. Only the history ids tell its entries apart.
- If a skipped member gives a witness a later stable position after the forced node's resync, and is then evicted, that group has no rows and its shard's join never ends (seed 301638 at "Keep the recovery member while a member joins the system shard").
  Setting `is_recovering` at the eviction should fix it, now that a replica keeps its last rows.

### Failing seeds

These ran at the commit "Correct outdated statements on backups, erasure and error codes", or two commits before it. None has been traced.
Of the 20,000 default seeds from 21,000,000, five fail, and each of them injects a loss. With `-Dkopra.lossProbability=1`, seven of the 2,500 from 600,001 fail.

| Seeds | Violation |
|---|---|
| 21014325 | `agreement`, after a rollback of a majority: a voter accepts a second entry for one position in one round |
| 21013186 | `retention`, after a rollback of a majority: one voter holds rows at the stable position |
| 21006209, 21006795, 600092, 600400 | `replica checksum`, after a recovery, a forced start or a rollback |
| 601778 | `node recover` empties a group although the checker has a survivor at position 16 |
| 21001476, 600071, 600368, 600871, 601232 | A join or a start never ends after a forced start |

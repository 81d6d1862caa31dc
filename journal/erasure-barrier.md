# A barrier before `erase-deleted`

## The problem

`kopra node erase-deleted` had each node rewrite its files without what *that node* had deleted. An independent model deleted groups during a `node add` over a slow link. The command
succeeded, and the page files of the former voter and of the joining node still had the value. The same held for a voter that was catching up.
The manual said that such a node "must catch up first", but nothing checked it.

The kind is any copy that a deletion has not reached yet:

| Copy | Now |
|---|---|
| The rows of a lagging full replica | The barrier waits for it |
| Log entries that any voter retains for a lagging one. Witnesses have the values too | The barrier waits until they are trimmed |
| An accept that is still on its way to a witness | The witness skips past its position, and then ignores it |
| The chunks of an unfinished snapshot | The barrier waits for the snapshot |
| A former or joining voter's shard, also one that is released and not yet dropped | The command fails. The node finds such a shard among its stored headers, so it needs no list of the reasons for one |
| A move that starts during the barrier | The command compares the shard records before and after, and repeats the barrier |
| The WAL | It was already replaced. That now follows the barrier on all nodes, so a catch-up cannot write the value again |
| A [saved copy](fork-handling.md) of discarded rows | The command fails until an operator has acknowledged it |
| `set-aside/` | The command fails and names the directory. It may hold the only copy of a commit, so only an operator deletes it |

## Options

| Option | Verdict, by reasoning |
|---|---|
| Wait for `is_fully_replicated` | It has time thresholds, ignores retained entries, and may never hold under overload |
| Each node processes its peers' change lists and empties its work index, as the report suggested | Cheapest, but the lists omit skipped witnesses and delegated sites, and a mark may name only the first missed entry. Each exception needs its own argument, and none covers a delayed accept |
| **Each node visits all its groups, and asks every voter** | Chosen. The argument is one sentence: a majority has logged each acknowledged deletion, so some node's pass waits for it |

The pass costs two small messages for each group and pair of voters, with at most 512 groups pending on a node. By arithmetic that is about 1,000 groups a second, or 40 minutes for
2.5 million groups, on all nodes at once. The rewrite of their 1.7 TB takes hours for each site. I did not measure it at that size.

A busy group always has a tail, so the pass waits for the log's end at the visit, not for an idle group.

A map that changes after the barrier is harmless: no store has the values then, so no copy gets them, and the command rewrites the files of the members that passed the barrier. A rewrite of
days therefore need not be repeated for one move. After a failed barrier the command still rewrites the files, because an operator with a dead node gains from erasing the others.

## Tests

`ErasureScenarioTest`, `EraseCommandTest` and `DiskStorageTest`.

| Faulty variant | Failing scenarios |
|---|---|
| No barrier, as before | All |
| A node waits only for its own replica | 2 |
| A voter answers while it is behind | 1 |
| A voter answers with an unfinished snapshot | None at first, because the stable position usually waits for that voter. It does not after 1,024 entries, and a scenario with so many now fails |

## What remains

A node that was removed while it was stopped is in no map. It deletes its data at its next start, and the command cannot know of it.

# join_waits_for_lagging_rows

A cluster of three sites that lost one disk while the system shard moved could stay unavailable for good. No data was lost.

## How it showed

Simulator seed 8021536 failed its check of membership convergence: a2 replaced a1, c1 lost its disk, and a2 listed the same page for 150 leases. About 40,000 other seeds had missed it.

## Cause

The first guess was the [map fallback](../map-fallback.md). It never started, because it needs a finished copy.

A joining member took rows only from a source at or above its own commit position. It can have committed entries and no rows in two ways:

- The former voter is a promoted witness that has the entries and no snapshot yet. This is the seed's case.
- A stream sends a group's entries before its rows, and its source fails between the two.

The remaining rows may then be older. The member waited for their source to catch up. A former voter never does, and a voter needs a majority, which needed the member's vote.

## Fix

| Option | Why not, or why |
|---|---|
| Finish without rows if the former voter has none | Covers only the first case. In the second, the former voter has the last rows, and deletes them after the join |
| Send the entries to the lagging source | Commits entries at a voter outside its protocol |
| Discard the member's log, and copy again | Needs a new WAL record, and a rejoining voter's log holds votes |
| Copy the older rows, and replay the entries (chosen) | The member retains every entry above the stable position, and a majority has rows at or above it |

`PulledGroup.base_position` asks for the rows at exactly the listed position, without a state. `EntryReplay` logs the effects of the later entries as snapshot effects, about 256 KiB at a time,
and installs the state with the last. Until then the replica lacks rows, so an interruption only repeats the pull. A resync is unchanged. A recovery [needs the replay too](recover_during_move_empties_group.md).

**Cost.** One optional field in the peer protocol, and no new WAL record. A replay runs only where the copy waited before.

## Test

`LaggingRowsScenarioTest` has both cases, and kills the joining member at 11 different steps after it has the older rows. All fail without the fix.

On real processes, a1 was paused, missed ten writes and was replaced. c1 lost its disk while a2 copied a group of 30 MB from it, and a1 resumed.
Without the fix, a2 was still joining after 120 s. With it, the cluster became fully replicated, and a2 and c1 returned every row. Without the ten writes, the unfixed build recovers too.

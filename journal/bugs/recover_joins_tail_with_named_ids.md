# recover_joins_tail_with_named_ids

## How it showed

An independent model testing the core repeated the schedule of [recover_adopts_superseded_tail](recover_adopts_superseded_tail.md) on real processes, with named transaction ids.
After `node recover` the group had one leader's committed write, followed by the rest of a deposed leader's tail: a state that never existed.

## Cause

`CopySource` takes two entries at one position for the same if their states are equal. Only a generated id leaves its time in the state. Two writes with named ids differ in their effects alone, and a replica that has applied an entry keeps only its state.

## Fix

Each state has a hash of the ballot in which its entry was first proposed (`GroupState.ballot_hash`, set in `WritePipeline.createState`). A ballot proposes one entry for each position, and an adopted entry keeps its bytes,
so equal states now mean the same entry, unless two 64-bit hashes collide.

| Rejected | Why |
|---|---|
| Discard the tail whenever equality cannot be shown | The tail may hold acknowledged commits |
| A hash of the effects | It reads every entry once more, and two equal entries can follow different ones unless the hash is chained |
| The ballot itself | It adds an object to every cached state |

**Cost:** 10 bytes in each entry and group header; data format 6. Two entries that an earlier release proposed have no hash, and are compared as before.

## Tests

`PositionScenarioTest.recoveryDistinguishesEntriesWithNamedIds`.

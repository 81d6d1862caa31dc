# A move beside a full disk refused writes

Found by an independent model testing node operations. With one of three disks full, `node replace` in another site made each moving shard refuse writes.
The system shard's move never ended.

## Cause

A moving shard has no voter in its site. The planner counted a voter with a full disk as one of the remaining majority.

## Fix

`MapPlanner.keepsWritableMajority` postpones a planned move that would take the last writable majority. It covers `add`, `drain`, `replace`, `decommission` and the return
of an absent node. The first idea, to require a writable majority after the move starts, would forbid `node add` when all disks are full. So a shard that
already refuses writes moves, and so does one whose leaving voter is the full one.

If a disk fills during a move, that shard refuses writes until the move ends. It does end, since [the map uses the reserve](node_add_refused_on_full_disks.md).

Cost: such a command is accepted, and its moves wait until the full disk has space. Test: `FullDiskScenarioTest.postponesAMoveThatWouldLeaveNoWritableMajority`.

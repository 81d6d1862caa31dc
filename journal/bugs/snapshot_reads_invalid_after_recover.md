# snapshot_reads_invalid_after_recover

Found by an independent model testing membership changes.

## How it showed

A client created a group while the only surviving site was cut off. After `node recover`, each of its snapshot reads failed with
`INVALID_REQUEST: Position 1 is beyond the group's latest, 0`.

## Cause

A group without entries is at position 0 under every offset, so its position goes back where all others jump ahead. The client turns a
snapshot read into a read of at least the position that it remembers.

## Fix

`ReadService.checkRead` compares the requested position with the higher of the group's position and its offset. A position at or below the offset is
from before a jump, and such a read is already served as a current read. That also covers an explicit `requireAtLeast`.

Rejected: making the client forget a position after this error. It would leave other clients and explicit positions broken, and
would hide the error where it is right.

## Cost

Until the group is written again, that client's snapshot reads of it are current reads.

## Test

`PositionScenarioTest.groupThatNoSurvivorKnowsServesReadsOfAtLeastALostPosition`, and `MajorityLossSimulationTest`.

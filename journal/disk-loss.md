# Detecting an old, empty or corrupt disk

A voter that forgets a vote can form a majority with voters that never had it. The node cannot tell by itself: a restored
disk is valid. Only its peers know that it once got further.

## What the peers remember

The first form was the highest incarnation and WAL sequence that a peer had advertised, compared at start. It has a hole. A
node is rolled back while the only peers that saw past the backup are unreachable. It starts, writes and restarts, and both
numbers pass what those peers hold. When they return, they raise their records, and the evidence is gone.

| Option | Why not, or why |
|---|---|
| Wait for every peer at start | One dead node would keep every restarted peer down. |
| Put the whole history of incarnations in each heartbeat | About 20 bytes per restart, five times a second, for a rare event. |
| A random id per incarnation, and a confirmation (chosen) | 9 bytes per frame. A peer keeps its record, and ignores frames with another id, until the node confirms that its own history contains that record. |

The node keeps its last 64 incarnations with the sequence at which each ended, and is the one that judges, at start and
later alike (`Runs.findLoss`). A normal restart pays nothing for the confirmation: the answers to the start-up check are
confirmed in the first frame. The random id is needed besides the number, because a rollback makes the node use an
incarnation number twice.

The advertised sequence first covered only batches with group records. A batch that holds only a new shard map, a stored
change list or the end of a shard copy is as much a promise, so metadata counts too. The node's own record does not, or two
idle peers would keep each other writing.

## The start-up check

This form counted the starting node itself, and could lose commits. [start-up.md](start-up.md) has its replacement.

It passes when every peer has answered, or 500 ms after a majority of each shard has. Starting nodes answer from their
disks, so five simulated sites that lose power together run again within two round trips. The wait for a silent peer could be
short only because a later answer is still checked.

Two cases were found by reasoning, not by a seed:

- A disk from before the node got its first shard has no peers in its map, so the check was vacuous. A node without shards
  now asks the system shard, whose answers carry the newer map.
- `kopra init` repeated on a wiped node would hand out its old member id. So a freshly initialized node runs the check too.

One seed in 6,000 left a node starting for good. A rebuilt member's activation was committed, and the controller's disk was
lost before any other node adopted that map. A restarted third node then counted only itself, because its one live peer was
still joining in its map. A joining member now counts if it has a record of the node.

## Empty nodes

An empty node has no seeds. Its peers' heartbeats, or the controller's probes, tell it whom to ask. It requests admission with
a random token of its process, and takes a member id only from a map that holds this token, so a crash between the commit and
its first write costs one more id and never shares one. The request names the member that it replaces, which makes a delayed
copy harmless.

During `kopra init` a node that has not got the map yet looks the same as a wiped one. If no peer has ever seen it, it waits
five lease durations before it applies.

Admission is refused if a shard would be left without a majority of sources. It would not destroy anything by itself, but the
old disk may only be unmounted, and after admission its owner would set it aside.

## The scrubber

Replicas of a busy group are almost never at the same position when asked. The options were to keep a running checksum in
the header (a read before every write, and blind to a changed row), to append a checksum entry (a write to every idle group),
or to name a position ahead. The leader names the end of its log, and each replica computes the checksum at the moment that
it commits that position. The scripted test repairs a group that takes a write every 30 ms.

The pace needs no group count and no saved cursor: keys are ordered by shard and a uniform hash, so the cursor moves through
the key space with the clock, and the wall clock gives the phase after a restart.

## Measured

Five local processes with the default round trips, 4,096 shards, about 100,000 small groups, `bench mail` at 1,500
transactions a second, on a machine shared with other work (load average 20 to 90 on 32 cores). One run; the times are from
about 3 s after the restart until `kopra status` reported full replication. No transaction failed, and the run verified.

| Fault | Rebuilt after |
|---|---|
| One node wiped | 23 s |
| Two nodes wiped at once | 21 s |
| One node rolled back by 4 s | 17 s |

With the loss check disabled, the simulator fails at seed 7 ("undetected data loss").

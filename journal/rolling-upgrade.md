# Rolling upgrades

**Problem.** Each of the four upgrades so far stopped every node, and relabelled each data directory at its first start, so the only way back was a restore.

## Decisions

The alternatives were compared by reasoning. Only the chosen design was built; the faulty variants below are its parts removed.

| Question | Choice | Rejected |
|---|---|---|
| How many phases has a finalization? | One: a commit of the shard map. A member labels its disk when it first sees the version, before it handles that map or frame | Two, in which every member first labels its disk. It cannot finish while a node is down, and an interrupted first phase leaves some nodes unable to roll back. Its purpose, that a node which was downgraded after its report meets no new data, is served by the refusal at the first frame |
| Where does a member's version come from? | The highest of its label, any map and any frame. The controller raises a map that is behind | The map alone: a forced or selected map can be older than data that members have written. Keeping the maximum in each of the four ways in which maps arise would be four rules, and would still miss a member that was down |
| Why the map at all? | A majority decides, and backups get the version of their cut | Frames alone: a node that finalized just before it failed would stop all rolled-back nodes at its return |
| What is negotiated? | The version of each frame. The connection, the frame's header and the handshakes are frozen | A range in the hello: frames are relayed, and a connection outlives the finalization |
| What does a refused node do? | It exits with one line | Waiting in `STARTING`: it looks like a network fault, and a service manager reports nothing |
| Where is the label? | An empty file in `data/`, with the version in its name | `FORMAT`: a full disk could not rewrite it, and it survives the deletion of the data, so a reused node would raise another cluster's version. The WAL: reading it means opening the storage, which writes |
| How do two builds of one commit differ? | In a resource | A system property, with which an operator could claim a version that the build lacks |
| A newer client's fields? | A node refuses a commit whose action has an unknown field. A resend gets `UNAVAILABLE`, since another node may have executed the first copy | Dropping them, as before: a future delayed write would take effect at once. Release 0.5.0 does that to a timer, and reported one as committed in a trial, so the Java client sends none to a node whose hello has no version |

The label is synced on the event loop, once for each upgrade. Reads and the commit's own flags still ignore unknown fields.

## Faulty variants

With `-Dkopra.upgradeProbability=1` and seeds 1 to 30, at the commit "Export the size of each account of the memory pool".

| Variant | Caught by |
|---|---|
| `label_not_saved` | Seeds 1, 3, 4 |
| `old_build_goes_on` | Seeds 7, 8, 12 |
| `map_version_ignored` | Seeds 1, 3, 4 |
| `feature_not_gated` | Seeds 5, 6, 8: a timer in a frame of version 1 |
| `label_raised_at_start` | Seed 9, and only as a node that stays down. The fault now also fails at any refusal before a finalization |
| `frame_version_ignored` | No seed, since the map arrives first unless it is lost. `UpgradeScenarioTest.versionOutlivesTheMapThatHasRaisedIt` catches it |
| `map_not_raised_again` | The same test |
| Open frames stay unflushed when the version rises | `UpgradeScenarioTest.openFramesAreSentWhenAFrameRaisesTheVersion` |

## Failures on the way

- Seed 124 showed an old build that replayed a finalized WAL. The simulator lacked the check that `DataDirectory` makes before it opens the storage.
- Seed 40000654, one of 5,000, finalized during a `node recover`. Its executor saves a map before it adopts it, and only the adoption raised the disk's label. `MapStore.forceMap` now raises it first.
- When timers joined the simulator, its checker called their refusal at version 1 false. Runs with an upgrade now schedule timers only in commits: a message whose handler schedules one becomes a dead letter before the finalization.
- I expected a restart to take a few seconds. A site needs 20 to 55 s until it is fully replicated again, because it takes its shards back in steps, so twelve restarts outlasted a load of 420 s.

## On real processes

`rolling-upgrade.sh` on two shared cores, with five nodes, twelve restarts and `mail` at 100 a second for 540 s: none of 54,156 requests failed, the result was verified, and a history of 72,604 operations had no violation.
Only 70% were within their latency budget; no run without restarts was made on those cores. The script itself then failed on a broken pipe, which is fixed, and its last two checks were run by hand. An earlier run at 200 a second had no failed request either.

A one-node cluster of the real 0.5.0 opened at version 1, and had timers after the finalization. By hand, with two members in one node: a timer was refused at version 1 and committed with the same id after the finalization. The old build then exited with status 1 and changed no file, and a cluster of the old build refused the backup.

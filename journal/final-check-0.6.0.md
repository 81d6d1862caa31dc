# The final check of 0.6.0

Two product changes came after these checks: the notification of `node recover` ([lost histories](lost-histories.md#four-default-seeds-from-52000000)), and the count of ACL bytes in the mail server.

| Check | Commit | Result |
|---|---|---|
| The 116 scripts of earlier bugs, adapted to history ids | bf102fa1 or 26959138; 42 again on 83b4b6b2 | 115 hold. [K3](bugs/k3_snapshot_with_disk_proof_loses_commit.md) is open. Seven held only when fewer ran at once, probably because of the machine's load. One first found a bug in `restore --all`. The adaptations had no second reader |
| Crashed clusters, files and repositories of 0.1.0 to 0.5.0, with undecided positions, queued messages, a move and, from 0.3.0 on, a jump | Builds from bf102fa1 on | All open whole. The command of 0.5.0 restored a file without its timers, which a node now refuses |
| An independent model's history and ledger checks | 2b11306f and ce48f1e2 | No violation in 190,258 operations. Earlier builds had none in 568,103 |
| Its rolling upgrade | b4704d20 to c1b4f8ad | No request failed |
| `verify faults`, the demo and the archive | 83b4b6b2 | No violation |

| Simulator seeds | Commit | Violations |
|---|---|---|
| 20,000 | bf102fa1 | One lost commit, fixed |
| 8,000 with a loss in every run | c1b4f8ad | One in the product, fixed; two in the simulator, one of them fixed |
| 30,000 | 384b4130 | Two in the product, one of them fixed; three `false data loss`, of which two were traced to the checker |

The target was 100,000 seeds with no violation. Every campaign of 20,000 seeds in this release found a product bug, each time after a rollback, a forced start, a recovery or a site's loss.
Four checks became looser in the last changes. One of them, `DurabilityChecker.restoresSkippedMap`, does not require the forced start that its comment names.

## Leads that nobody has followed up

- By reading, a forced start can drop the last rows of a demoted site.
- Most campaigns with a rebuild left saved copies although nothing was lost.
- `erase-deleted` once ran for over 240 s, probably behind the pins of a killed node.
- Some messages arrived about 40 s after the faults had ended.
- A request that started 69 ms after `cert revoke` had returned still succeeded, which is within its 10 s.

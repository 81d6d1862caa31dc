# Deploying procedures, and revoking keys

**Problem.** A change to one procedure restarted every node, and a leaked key needed a new CA.

## Decisions

The alternatives were rejected by reasoning; none was built or measured.

| Question | Choice | Rejected |
|---|---|---|
| Where is the active version? | In the shard map. No node handles a message from a newer map, so `ActiveProcedures` switches before the node sees an entry of the new version | A polled row: a successor could run the old code after the new |
| Where are the jars? | One group for each hash, `kopra/jars/HASH`, so replication and backups need no new code | One group for all: a restore would delete later jars |
| What does a node without the jar do? | It reports no procedure names, so `LeaderChoice` prefers other sites. If it leads anyway, it aborts procedure calls as `UNAVAILABLE` | Never leading: after a restore no node has the jar, and the jar's own group may need an election |
| Who checks a jar? | Each node, first in a child process | The node's process alone: an initializer that halts would stop all nodes at once |
| What is revoked? | The public key, in the shard map | The serial number: a renewal keeps the key |

Quarantine files are kept for each version, so a fixed jar starts without a quarantine.

### A lost branch of the map

`force-start`, `recover` and `select-map` can continue from a map that lacks a revocation.

| Option | Verdict |
|---|---|
| Merge the two maps' lists when branches meet | Rejected. A node that sets its data aside merges nothing, and an unrevocation would need a tombstone that is ordered across branches |
| **Each node keeps its list in a file outside `data/`** | Chosen. Ancestry replaces the tombstones: only a map that descends from one with the key unrevokes it. Every doubtful case revokes again |

It needs one surviving file. A lost deployment is not repeated: the loss takes rows back too, and the older version must accept those anyway.

### Leftover jars

Listing the groups with a prefix reads every group header, so `kopra/jars/index` lists the hashes. A refusal deletes nothing, because another command may be about to activate the
same jar. An activation can: it makes every concurrent one fail, and a later upload makes its deletion stale.

## Activation time

Five sites with the C1 compiler shared three cores with `mail` at 500 a second, on a machine at twice its core count in load. No request failed. The times are of the whole command, of which
about 2 s are its own start. Each command returned with no live node pending, and the next call ran the new version.

| Jar | All nodes up | Two sites down |
|---|---|---|
| 2 KB | 6.8; 5.4; 5.3 s | 3.9 s |
| 10 MiB | 5.6; 7.3 s | |
| 60 MiB | 10.1; 10.3 s | 7.2 s |

A rollback took 1.9 s. A revoked client's watch failed 2.6 s after the start of `cert revoke`, and 0.9 s after its end.

## Faulty variants

`DEPLOYMENT` is a fault of the simulator, and `procedure version` its check. Seeds 1 to 300 ran on the commit "Keep revocations across a lost branch of the map, ...", before its rebase.

| Variant | Caught by |
|---|---|
| A node runs the old version until it has loaded the new one | `procedure version`: seeds 15, 43, 77, 84, 163, 237, 239, 262 |
| A version that is not loaded counts as a missing procedure | `false refusal`: seeds 77, 90, 239, 262. `dead letter`: 268, 269, 292 |
| The version changes in the next tick, not with the map | No seed: a node would have to learn of the map and become the leader within one tick. `DeploymentScenarioTest` |

## Failures on the way

- **A revoked client's watch never ended.** I expected the node to keep it open. The client was at fault: a denied hello made it suspect the node, and it
  sends no request to a suspected node, so no request ever got the denial. Only a client's first request had. A denial now ends the suspicion, and the next
  connection waits 200 ms, so that a busy revoked client causes five handshakes a second.
- **A job over all groups rewrote the stored jars,** because jar groups are listed for backups. Jobs now skip system groups, and a restore warns if its jars do not load.
- **Deploying a damaged jar again failed with the advice to deploy it again.** The command had joined the node's earlier, failed load. It now starts one more.
- **An exception in a thread that a jar had started halted every node.** It is now logged.
- **Two versions with 150 MiB of static data each exhausted every node's heap at once.** The checking process had half of the heap. It now has an eighth, and is a second process, which the activation times above lack.
- **A `ThreadLocal` or a running thread kept a replaced version's class loader.** With 40 MiB of static data, the seventh deployment exhausted a majority's heaps of 345 MiB. See [the fix](bugs/replaced_procedures_stay_in_heap.md).
- A failed static initializer was reported as `ExceptionInInitializerError` alone. The message now has the root cause.

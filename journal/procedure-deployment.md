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

## Open

The manual's new sections describe the intended behavior. Only a first deployment on three sites, a call of it, and the refusal of a file that is no jar have passed.

- `ProcedureDeploymentTest` fails in `checkRefusals`: `Procedures.loadProcedures` reports `ExceptionInInitializerError` without its root cause.
  The later steps have never run: a minority down, a home without the jar, rollback, backup and restore.
- `CertificateRevocationTest` fails: the revoked client's watch did not fail with "revoked" within 30 s. It is not known whether the node
  kept the watch open, or the client keeps reconnecting. The later steps have never run: refused reads, the admin log, renewal, restart.
- Error Prone, NullAway, the simulator's seeds and the other existing tests have not run on this change.
- `docs/cli.md`, `docs/backup.md` and the upgrade section of `docs/operations.md` lack the new commands.
- Simulator faults for deployments, with variants for the traps: a switch only in the next tick, and a final refusal while a jar is not loaded.
- A run under load, and the time to activate small and large jars.
- The jars of a refused deployment, and of a version that a restore evicts, stay in their groups.
- `Successors` ignores a missing jar, so clients still reach that node, which forwards their writes.
- A lost branch of the shard map can undo a deployment or a revocation.

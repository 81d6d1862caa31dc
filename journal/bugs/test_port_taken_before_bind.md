# A test's free port was taken before its node listened

**Symptom.** One CI run failed in `MailClientTest` with `Address already in use`, on a commit that had passed before.

**Cause.** Eleven tests, and `EmbeddedKopra`, bound port 0, closed the socket, and passed the number to a node. A node binds only after it has opened its store. Until then, and during a
restart, the kernel could give the port to any other socket, and a build opens thousands.

| Option | Verdict |
|---|---|
| Repeat the start on another port | Each caller needs it, and a restarted node must keep its address |
| Choose ports below the ephemeral range | Parallel JVMs and local clusters then need a lock between them |
| Keep a bound socket that never listens | Chosen. Linux assigns its port to no other socket, still refuses connections, and lets a server with `SO_REUSEADDR` listen there |

`TestPorts` does that for tests, and `TestPortsTest` checks the three properties. `EmbeddedKopra` holds its reservation until the node listens.

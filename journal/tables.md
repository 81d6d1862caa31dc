# Tables, indexes and jobs

**Problem.** Each application wrote its own keys, index rows and backfills. The mail server had its own `Table` class and a hand-kept index.
The hard part is adding an index online: programs with and without it write at the same time, and a rollback brings the old one back.

## Who maintains an index

| Option | Result |
|---|---|
| The writer's declaration | An old writer silently leaves the index wrong. Rejected by reasoning |
| The group lists index names, and a writer that lacks one refuses | Safe, but the first new writer stops all old ones |
| A writer that lacks one marks it unfinished | Safe for queries, but they fail until the next build, and duplicates enter a unique index |
| **The group stores the definitions, by field number and wire type** | Every writer maintains every index. An old row type keeps the new field as unknown bytes, and `EncodedRows` finds it there |

The price is one more get for each write, and a row of about 50 bytes for each indexed table of a group. `TableTest.indexesMatchAModel` alternates three writers
while indexes are built and dropped.

A unique index has the same keys as any other, and a write scans for one entry. My first design left the primary key out, to check with a get.
During a build, deleting a row that had no entry yet would then have deleted the entry of its duplicate.

A global entry is only a hint, so the reader checks it against the row. That leaves missing entries. A restore can bring back a row whose entry was deleted,
so the schema keeps the reset token, and a new one restarts the build. Nothing starts that build by itself.

## Cost

A procedure replaces a 220-byte row with one covering and one plain index, through the table and through hand-written keys that are the same. Alternating rounds, on two shared cores:

| Measure | Hand-written | Table |
|---|---|---|
| Thread CPU of the procedure on a `BufferedTransaction`, four rounds of 300,000 | 2.7 to 3.5 µs | 4.2 to 4.9 µs |
| Server CPU of five nodes for each call at 1,000 a second, six rounds of 15,000 | 1,397 to 1,536 µs | 1,391 to 1,522 µs |

The second row says little, because fixed costs dominate at that rate. The first is a 50% rise of the procedure's own time, but 1.5 µs is about 1% of a commit on five nodes at a high rate.
In a client's transaction, a write costs one read request that a blind put does not.

## Jobs

A job runs in the command's process, and not in the nodes: the nodes then need no scheduler, and its admin certificate is the only authority.
It lists groups as a backup does, because the plain lister uses one shard map, and would miss the groups of shards that move during a job of hours.

Repeating the calls since the last checkpoint would suit an index, but not a job that credits each account. So each step has a named id.
A final refusal is remembered under that id, so a retry needs a new one, and it must be sure that the old one never commits. The job resolves the old id first, and never moves past a retryable refusal.
A job of 2,000 groups in 4,096 shards took 8 s on two cores that also ran the five nodes.

## The developer's artifacts

The embedded cluster is a real node, so it needs no second implementation of queues, watches and timers. On eight nearly idle cores its first start in a JVM takes 2.9 to 3.6 s, against a target of 2 s. That is mostly class loading: each later start takes 0.5 to 0.8 s.

Its first use from outside the build found a bug of the released client. Maven gave an application Netty 4.2.17 through gRPC, beside the client's native transport of 4.2.21.
That failed to load, and the client silently used NIO. The client now names those modules itself.

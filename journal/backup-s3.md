# What S3 does that the test servers did not

An independent model compared the S3 client with the SDK's source and public reports, and ran it against a mock. No real bucket was used,
before or after these fixes. `S3StoreTest` and `RemnantsTest` use a mock on loopback too.

| Problem | Fix | Rejected |
|---|---|---|
| The SDK makes three attempts. `503 SlowDown` ended `verify` after 1.1 s and `restore --all` after 7.7 s, and `500` ended `create` after 11.7 s | `RetryPolicy` repeats a request for 150 s. A listing repeats one page. The started manifest, which must not be sent twice, takes a new id for each attempt | More attempts in the SDK: it limits their number and not their time, so a count that outlasts throttling waits ten minutes for a silent server |
| A bucket with Object Lock refused every upload | `Content-MD5` | The SDK's trailing checksums, which many compatible servers refuse |
| A session token expires after an hour, and a large backup takes longer | `--s3-credential-process`. The command sends renewed credentials to each node that runs a task, in place of its probe, and that node to the next | The SDK's default chain: it contacts metadata addresses unasked, and on a node it would lend the node's role to any location that a task names. New credentials only with new tasks: one partition can take longer than they last |
| 7 million packs are 7,000 serial pages | If a listing has a second page, its subdirectories are listed 32 at a time | Always listing the 256 prefixes, which a small repository would pay for in each listing |
| A versioned bucket kept deleted packs | [`delete` removes the versions](backup-erasure.md) | |

A connection error is final until one request of the command has succeeded, so a wrong endpoint still fails at once. Status 507 is final,
because a delete in a full repository depends on that failure. A lease renewal is sent once, since the next follows in 2 s.

The command's memory still [grows with the packs](bugs/backup_command_memory_grows_with_packs.md).

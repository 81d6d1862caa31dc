# diverged_rows_are_served

Open until the scrubber rejects the rows. From then on, no read and no open transaction gets them.

**How it shows.** A memory error changes a row before the store computes its checksum. Reads and backups at that replica return it until the next scrub.

**Cause.** The replica has [the same disk and messages](../recovery-limits.md#no-fix-is-possible-in-the-present-formats) as after a write of that value, and a local read asks no peer.

**Prototype.** A simulated client appended the CRC-32C of the key and value to each value, and verified it at each read. It was test code, and no part of the client library.
It ran on the build with [a digest of the group's rows](scrubber_keeps_leaders_corrupt_rows.md).

| Error at the leader | The client's checksum, at the read | The group's digest, at the next scrub |
|---|---|---|
| A changed byte in the value | Refused | Detected |
| The row's earlier value, as after a lost write | Served | Detected |

So the checksum fixes only changed values, and the digest needs a scan of the whole group, which no read can afford. By reasoning, the checksum also misses an absent row, and has no client
for the values that procedures and conditional writes compute. It would change the format of every value. A hash tree in the store would verify a single read, and was not built.

**Test.** `KnownRecoveryScenarioTest.corruptRowIsNotServedBeforeTheScrub` shows the bug.

The code of the probes is commit cfd9e9eb.

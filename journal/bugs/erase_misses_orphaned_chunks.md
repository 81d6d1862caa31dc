# `erase-deleted` kept the chunks of a streamed value that 0.5.0 had deleted

**Found by** a model that read the code. Another ran it on a local cluster of three sites.

**Symptom.** Release 0.5.0 deleted an attachment's row with `deleteRow`. After the upgrade, `kopra node erase-deleted` succeeded, and the attachment's bytes were still in the nodes' files.

**Cause.** Such chunks are live rows until the group's value index is built. In an idle group only the scrubber started that, and after a restore nothing waited for it.

**Fix.** Before its erasure barrier, each node runs a `ValueIndexBarrier`. It submits index steps for each unindexed group with upload rows, until the local replica's index is complete.
The deletions of the chunks are then in this node's log, so its erasure barrier covers them. A group that commits nothing for 30 lease durations fails the command.

**Cost.** A second visit of each group, and one scan in each that has had no write since the upgrade. It is not measured.

**Test.** `UploadScenarioTest.erasureWaitsUntilUnreferencedChunksAreDeleted`.

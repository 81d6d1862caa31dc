# backup_command_memory_grows_with_packs

**Found by** the model that built [the S3 store](../backup-s3.md), by reading. **Partly fixed.**

**Cause.** `create`, `delete` and `prune` listed the packs into a `HashMap`, with about 80 bytes for each, and `delete` copied its keys.

**Fix.** `PackListing` has sorted arrays, with 12 bytes for each pack, or 75 MB at 60 TB. It needs about three times that while it is built.

**Remains.** That still grows. A delete also holds the ids and names of the packs that it removes, and `prune` the ids of the backups that it replaces. These were not built:

| Option | Problem |
|---|---|
| Compare one prefix of the names at a time | Each pass reads every index again |
| One request for each pack, in place of the listing | Millions of requests for each backup |
| A table in a temporary file | A delete on a full disk could fail, and `/tmp` is often in memory |

**Cost.** A sort for each listing.

**Tests.** `PackListingTest`, with a million generated names. `retainsNoBytesForEachPack` is expected to fail. No repository of that size was run.

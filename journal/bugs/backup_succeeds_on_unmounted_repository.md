# backup_succeeds_on_unmounted_repository

**Found by** the model that fixed [backup_succeeds_across_unmounted_repository](backup_succeeds_across_unmounted_repository.md), by reading.

**How it showed.** With the volume unmounted on a host that ran the nodes and the command, `create` wrote a new repository to the local disk, and succeeded.

**Cause.** A bare mount point equals a new directory, and nothing outside the volume knew of the repository.

**Fix.** From cluster version 3, the shard map has the hashes of the latest 16 locations with a finished backup. `create` refuses one of those without the directory `started`, which no command removes.

**Remains.** The first backup to a location, for which no evidence exists.

**Cost.** An operator who has removed a repository by hand passes `--new-repository` once.

**Test.** `BackupFaultsTest.createRefusesTheBareMountPointOfAnEarlierRepository`.

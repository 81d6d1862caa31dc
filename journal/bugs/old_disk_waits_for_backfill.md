# old_disk_waits_for_backfill

**Found by** the simulator, with seeds 95006451 and 101001836 of the default mix.

**How it showed.** One node of three sites lost its last WAL frame during a move, and the voters of another site rebooted. All stayed `starting` until an operator forced the start.

**Cause.** An old disk is rebuilt only if a majority of intact voters answers, and a voter in a backfill is not intact. The rebooted voters waited for the old disk's votes.
Until then they served no rows and committed no map, so the backfill never ended.

**Fix.** The start-up check counts a site in a backfill if it has all its rows:

- Its voter reports that the backfill is complete, or
- the map names a retained former voter that had all the site's rows (`Backfill.row_holder_id`, cluster version 3), and that one answers.

In the second case the old disk also queries a former voter that is no peer, such as a replaced node. The comparison before the discard waits for the end of the backfill.

**Test.** `FailingSeedScenarioTest.oldDiskIsRebuiltOnlyIf…`, each with the neighbouring case in which the disk must be kept. Both seeds pass too. It was not run on real processes.

**Cost.** A few bytes in the map for each shard in a backfill. The node still waits for an operator if a rebuilt site's backfill is unfinished.

**Failed attempts.** The voter's report alone left the seed failing, since one group still lacked its rows. Any retained member will not do: its successor may have held later rows, and been wiped.
Asking only the peers left seed 101001836 failing. Without the wait before the discard, the old disk saved false copies of the groups whose rows only the former voter had.

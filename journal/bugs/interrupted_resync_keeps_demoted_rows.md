# interrupted_resync_keeps_demoted_rows

**Found by** default simulator seed 120004601, on b39075d1. It was not run on real processes.

**How it showed.** A rebooted node resynced, and its site was demoted between the listing and the pull. The pull installed the group's rows with a state whose demotion was already stable.
The source then crashed before the last chunk. The repeated listing omitted the group, and the witness still had the rows when the cluster was idle. No disk was lost or rolled back.

**Cause.** It rests on the trace, the code and the script, and is not confirmed by a patch. A resync drops such rows only at the end of a page, in `CopyPage.completeReplica`.
A restarted page lists only the groups in the `ResyncScope`, which a stable group without a tail may have left. `Retention.dropRowsIfDemoted` runs only when the commit or stable position advances.

**Effect.** In variants of the script with five sites, the leader skipped that witness for the next write, and a snapshot read there returned the earlier position. The group's deletion dropped the rows.
With three sites, the witness got the next write and dropped them. Current reads were right. By inference, rows that a skipped entry deletes stay on that node too; whether `erase-deleted` removes them was not checked.

**Age.** The seed passes on 9d580d6d, but the script also fails on a build from just before that commit, so the later fixes did not cause the bug. Release 0.6.0 has the same two drops, and was not run.

**State.** Open, with no attempt. The pull could drop the rows when it installs them, unless they may be the last ones.

**Tests.** `DemotedResyncScenarioTest.demotedSiteDropsItsRowsIfTheSourceRestartsDuringThePull`, which is expected to fail, and `demotedSiteDropsItsRowsAtTheEndOfThePage`.

**Wrong guess.** A demotion between the listing and the pull is not enough: the first script's page ended, and dropped the rows.

# restarted_forced_start_omits_joiner

**Found by** simulator seed 82001311. It was not reproduced on real processes.

**How it showed.** Forced nodes restarted during their resync. A joining member then became a voter with a state of the lost history, and reads of that group failed until it was written.

**Cause.** A resync lists the joiners only while `needs_reset_token` is set, and the commit of the token cleared that before the resync had ended.

**Fix.** The flag stays set until the disk is verified. No format changes.

**Cost.** A node that restarts in that window draws a second reset token.

**Test.** `ExemptLossScenarioTest.forcedStartListsTheJoinerAfterARestart`.

# skipped_node_misses_its_removal

**Found by** a model that wrote a script for [forced_start_waits_for_returned_joiner](forced_start_waits_for_returned_joiner.md). It also showed on real processes, in one run of one (b39075d1).

**How it showed.** Of three nodes, c1 was paused while a1 and b1 were restored from copies and forced. The map gave up c1. For the minute for which it was watched after the pause, it ran with its old member id, and the cluster had two voters.
`kopra status` showed `runs as member 3 of cluster …` for it. After a restart it set its data aside, and was rebuilt within 20 s. In the simulator it had not adopted the map after 150 leases.
No run checked what c1 answers to clients meanwhile.

**Cause.** It rests on a trace and the code, and is not confirmed by a patch. The node has seen lost votes of both peers, so it admits neither's run, and takes no map from them. It only repeats its report of that loss.
`RollbackGuard.handleReport` ignores that report from an evicted member, and sends no answer. A peer with a current disk would have passed on the map.

**State.** Open, with no attempt. The operator restarts the node.

**Tests.** `SkippedMemberScenarioTest.skippedVoterIsRebuiltWithoutARestart`, which is expected to fail, and `skippedVoterIsRebuiltAfterARestart` for the workaround.

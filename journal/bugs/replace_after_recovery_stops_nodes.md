# replace_after_recovery_stops_nodes

**Found by** simulator seed 53054475, and shown on real processes by an independent model that reviewed the failing seeds.

**How it showed.** `node replace` of a node that a recovery had left `leaving` halted the executor with "a member follows its lifecycle". The command retried at the next node, and so halted a majority.

**Cause.** `OperatorChanges.replaceNode` cleared `keeps_recovered_data`. `MapStore.tryChange` treated the broken rule as a violated invariant, although nothing had been proposed.

**Fix.** The replacement keeps the flag. An operator's change that breaks any rule of `MapTransitions` is now refused with `INVALID_REQUEST`. The controller's own plans still halt.

**Other places.** Both were found by reading, and need a caller other than the command line. `select_map` adopted a map with no check of its records, and now checks them. An address that cannot be dialed reached the map, and is now refused.

**Stuck clusters.** The change was never proposed, so a restart of the halted nodes is enough. The command then succeeds.

**Cost.** One more check of the transition for each command.

**Test.** `OperatorChangeSimulationTest` applies every kind of change, for every member, to every map of 16 seeds and of a scripted recovery during a replacement, and lets the controller plan from each result. `MemberAddressTest` covers the addresses.

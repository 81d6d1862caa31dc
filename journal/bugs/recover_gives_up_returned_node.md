# recover_gives_up_returned_node

Also four smaller bugs of the same command.

**Found by** independent models testing recoveries and the manual.

| Bug | How it showed, and its cause | Fix |
|---|---|---|
| `recover_gives_up_returned_node` | A node started with its data while the command retried, and was declared lost. Only the first view was checked | Each attempt checks its own view, also for conflicts, saved copies and unfinished recoveries. The executor refuses a peer that sends heartbeats |
| `recover_cannot_name_first_member` | A node's name stood for all its members, so one intact member made every form of the command fail | The name selects the members without data. For `force-start` it selects those with data |
| `recover_wait_never_returns` | `--wait` needed the lost nodes, which the manual starts in the next step | It returns when no admitted member copies, and no invited node has answered in 20 s. It names those nodes |
| `lost_map_reverts_procedure_version` | The survivor's map lacked a deployment, and nothing said so | No survivor can know of it. `recover`, `force-start` and `select-map` print the version that remains, and say what to repeat |
| `restart_forgets_emptied_groups` | The only report of emptied groups was a counter of the process | The counter is stored with the record that empties the group, from cluster version 3 |

**Not covered.** Nothing lists the emptied groups, or counts those that went on from older rows. A client whose only seed is an empty first member still gets no map.

**Cost.** A `recover` just after a node's failure retries until its peers suspect it.

**Test.** `RecoverCommandTest`, `RecoveryExecutorTest.waitEndsOnlyWhileNoInvitedNodeAnswersOrJoins`, and `RecoveryReportScenarioTest`.

# recover_repeat_refused_after_rejoin

A case that the fix of [replace_refused_during_recovery](replace_refused_during_recovery.md) missed.

**Found by** an independent model testing that fix, in 2 of 2 runs.

**Symptom.** While the lost nodes were being rebuilt, a repeat of `node recover --wait` said that one "answers and has its data, so it is not lost".

**Cause.** `NodeCommand.Recover.findLostIds` refused any named member that answers under its id. A lost node does that seconds after it starts empty.

**Fix.** The command is a repeat if one of the named nodes is joining a recovering shard. It then skips the named nodes that answer, and does not declare them lost.

**Rejected.** Accepting only the nodes that are still joining, as the report suggested. The repeat would be refused as soon as the first of them had finished its copy.

**Other places.** A command that names only an answering survivor is still refused, and so is a repeat after the rebuild, when the message is true. A named node that has rejoined and no longer answers is declared lost again, as before.

**Cost.** None.

**Test.** `UnfinishedRecoveryTest.repeatedRecoveryIsAcceptedWhileALostNodeIsRebuilt`.

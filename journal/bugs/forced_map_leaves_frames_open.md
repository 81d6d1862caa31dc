# forced_map_leaves_frames_open

**Found by** a model that read the code for another fix.

**How it showed.** Only in a script. After `kopra upgrade finalize` on the executor of a recovery, frames with the previous cluster version in their header stayed open until the map was synced. They could have taken messages of the new version.

**Cause.** `MapStore.forceMap` raised the version without sending the open frames.

**Fix.** It uses the node's `raiseClusterVersion`, like every other raise in a running node.

**Test.** `UpgradeScenarioTest.finalizationDuringARecoveryLabelsTheDiskBeforeItSavesTheMap`.

**Cost.** None.

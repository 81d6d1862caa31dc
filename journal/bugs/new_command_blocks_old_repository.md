# new_command_blocks_old_repository

## How it showed

An independent model testing the operator's tools ran the new `kopra backup create` against nodes of 0.2.0, as an operator would just before an upgrade. It failed, and afterwards the command of 0.2.0 could not use the repository either.

## Cause

The command wrote its manifest in the new format before it had asked a node for anything. Release 0.2.0 refuses a repository with such a manifest.

## Fix

`BackupCreator` first asks a node for its status, and refuses one of 0.2.0 or earlier with a message that names the command to use. It has then written nothing.

**Cost:** one request for each backup.

## Tests

`BackupCreatorTest.refusesNodesOfAnEarlierReleaseBeforeItUsesTheRepository`. The tester's script holds on real processes.

Release 0.6.0 removed the check and its test, since they served only nodes of 0.2.0.

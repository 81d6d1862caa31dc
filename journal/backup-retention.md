# Which backups `prune` keeps

An operator had to choose ids and run `delete` for each, and each `delete` reads every index. `prune` deletes them in one pass.
Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What a count means | Days or weeks that have a backup | An age: after a month of failed backups, or with a wrong clock, it deletes all that are left |
| Whose backups | Those of the connected cluster | The whole repository: staging's later backup would replace production's of that day |
| No count given | An error | A default, which would delete unasked |
| Time zone | UTC | The host's, with which two hosts keep different backups and together delete both |

`created_millis` was the time in the backup's id, and ids never decrease. After one backup from a clock that was years ahead, every later
one would have had that day, and `prune` would have kept a single backup. `created_millis` is now the clock's time, and only the id ascends.

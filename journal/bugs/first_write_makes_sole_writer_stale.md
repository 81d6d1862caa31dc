# first_write_makes_sole_writer_stale

**Found by** an independent model that tested the fix of [writeless_call_creates_group](writeless_call_creates_group.md). No release has it.

**How it showed.** Site a sent a call without writes to an absent group. Site b created the group, and its next commit on the reported position got `STALE_POSITION`.

**Cause.** The first write moves the home to b in an entry that a leads. b then took the leadership back with an empty entry that added it to the readers, and that entry took a position.

**Fix.** An entry that changes only the readers is hidden. So reads from another site no longer make a writer stale either.

**Cost.** None.

**Test.** `UnwrittenGroupScenarioTest.firstWriteChoosesTheHome`.

# refused_first_call_creates_group

**Found by** an independent model that checked histories of new groups. It is a gap in the fix of [writeless_call_creates_group](writeless_call_creates_group.md).

**How it showed.** A named call on an absent group was refused retryably. The group was then listed and backed up, so a restore with `--other-groups keep` emptied the rows that it got later.

**Cause.** The leader puts a new group's placement into the state that its first entry starts from, and a placement counted as a sign of an earlier write. The unit tests started from a state without one, and a hidden first entry has a rule of its own.

**Fix.** A group with no entry is unwritten, whatever that state has.

**Cost.** None.

**Test.** `UnwrittenGroupTest.retryableRefusalAsTheFirstEntryLeavesTheGroupUnwritten`.

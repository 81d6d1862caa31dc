# overlapping_range_deletes_stall_store

**Found by** an independent model testing requests at the limits.

**How it showed.** One legal transaction, 50,000 puts that each trim a capped log from its first key, made the nodes refuse other groups' writes for six minutes.

**Cause.** A memtable never unlinks anything, because snapshots read it without a lock. Each range delete passed every key that earlier ones had removed, and every range that they had
recorded. Such passes ask for a checkpoint, but none can start inside one atomic write.

**Fix.** Once a delete has passed more than 32 dead entries of a list, the writer tracks the list's `EmptyRanges`: what is deleted and has had no write since. A delete visits only the rest, and a
put takes its key out. So each dead entry is passed at most twice in an atomic write, and each further step is paid for by a put. The ranges are discarded when the write is published, which bounds
their heap by the write's size. Between writes, the existing count of passed keys starts a checkpoint.

**Rejected.** Normalizing a transaction's mutations. An atomic write has up to 4 MiB of transactions, so many small ones have the same quadratic cost, and the WAL of a stalled node would still have the old form.
The fix in the memtable also covers followers and the replay.

**Cost.** One check of an empty map for each put to a skip list.

**Test.** `RepeatedRangeDeleteTest` bounds the passed entries for the capped log, where the old code passes 8.3 million for 3,000 puts, and for random ranges. It compares the keys and the deleted ranges with a model.

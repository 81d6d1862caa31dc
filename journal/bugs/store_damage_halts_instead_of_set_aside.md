# store_damage_halts_instead_of_set_aside

**Found by** an independent model testing damaged files.

**How it showed.** In two of eight corruptions of a table file under load, the node halted with "The store is closed or has failed", and kept its damaged data.

**Cause.** A checkpoint found the damage, marked the store as failed and released its lock. The apply thread, which had waited for the lock, threw an `IllegalStateException`.
Only the first reported failure counts, and that one sometimes won.

**Fix.** `GroupStore` keeps its first failure. After damage, every later call throws `DataDamageException` with the same message, so the order of the reports does not matter.
That includes damage in a victim's summary and in a moved page, which pass through the same guard. Any other failure is now the cause of the later exceptions.

**A flipped bit in a table file's format version** was a lead from reading, and is confirmed. RocksDB checks the version before the footer's checksum, and the node took its message
for the work of a later build, so it refused to start for good. Every build records its version in an `OPTIONS` file before it writes a table. The node now refuses only if those files name a
later version, or none. Otherwise the file is damaged. The existing test imitated a later build by changing only the footers; it now changes the options too.

**Cost.** None.

**Tests.** `GroupStoreTest.reportsDamageThatACheckpointFoundToEveryLaterCaller` makes the calls in the losing order. `LocalStoreTest.reportsEveryFlippedBitOfTableFormatAsDamage` flips all 32 bits.

# clipped_range_deletes_exhaust_heap

**Found by** an independent model testing the clients.

**Symptom.** One watch with bounds of 4,000 bytes, and a commit of 100,000 range deletes in 400 KB, ended both full replicas with `OutOfMemoryError`. With 4,000 deletes the
response had 32 MB, which the client refused again and again.

**Cause.** A range delete is clipped to the watch's range, so 4 bytes of the commit became 8 KiB of the response.

**Fix.** If more than 16 deletes are clipped, `RangeSelector` sends the net effect of the selected mutations, in which at most two have a bound of the watch. Merging always
would change the order of mutations for every watcher, for no gain.

**Cost.** Such a watcher gets equivalent mutations instead of the original ones.

**Test.** `WatchRegistryTest.clippedRangeDeletesDoNotRepeatTheBoundsOfTheWatch`.

# catch_up_slower_than_one_groups_writes

**Found by** an independent model testing partitions.

**Symptom.** After an outage of 5 s, a full replica fell ever further behind a group that took 15 MB/s at a round trip of 90 ms.

**Cause.** A fetch has one reply of 1 MiB in each round trip, while a leader pipelines 8 MiB. The log stream followed the same group with smaller pages, and held up all other repairs.

**Fix.** A fetch names the size of the previous reply, and the next one is twice as large, up to 12 MiB or 16,384 entries. The reply that closes the gap keeps the group's accepts on the bulk lane,
so that they do not overtake it and open another. The stream leaves a group whose lag has grown since its first page. Background fetches stay at 64 KiB: a group that takes writes fetches as live traffic.

Several replies in flight would need state at the source, and a receiver that buffers them after a loss.

**Result.** In the report's run the lag was 0 or 1 position in the last minute; it had grown to 9,656.

**Cost.** A reply of 12 MiB delays what follows it on the bulk lane.

**Tests.** `TransferMemoryScenarioTest.repliesToAVoterThatABusyGroupNeedsGrowBeyondOneRoundTripOfWrites`, `LogStreamTest`.

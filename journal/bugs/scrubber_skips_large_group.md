# The scrubber silently skipped a large group on a slow disk

**Found by** a model that measured the store with delayed reads.

**Symptom.** With 0.25 ms added to each read, a 2 GB mailbox was never compared. No counter, log line or problem in `kopra status` showed it.

**Cause.** A comparison ended after 30 lease durations, which its comment called enough for several gigabytes. The checksum is 274,000 serial reads, and took 95 to 110 s.
A comparison with too few answers then ended like one that found nothing. So did one in which a lagging replica refused the query.

**Fix.** A replica computes its checksum with one worker job for each page, and reports progress once in each lease duration. Each report extends the deadline.
A comparison that lacks the checksum of a live full replica is retried at doubling intervals, and is reported after a timeout or a second failure.
The pages are now read without filling the store's cache.

| Option | Why not |
|---|---|
| A timeout from the group's size | It guesses the disk's speed again |
| A report on a timer while one long job runs | A hung disk would report progress for ever |
| Report the first refusal | Every catch-up would list groups that are only briefly behind |

A skipped group does not change `is_fully_replicated`: it has all its copies, and a rolling restart waits for that field. The list is not durable; after a restart the next pass finds the group again.

**Test.** `SlowScrubScenarioTest`. Its first case fails if progress does not extend the deadline, and the others if a failure is not recorded.

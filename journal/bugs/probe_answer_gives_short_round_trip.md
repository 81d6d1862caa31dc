# The client took a distant node for the nearest

**Symptom.** `LargeClusterTest` failed in 4 of 50 repetitions on a busy machine: the client connected to two or three nodes of a site that was 500 ms away.

**Wrong guesses.** A stall had made the near site look distant, or the far site's seed, which has no delay, had made that site look near. A fix for both left the rate unchanged.

**Cause.** The client sends an untimed probe after 300 ms of silence, and a timed one 300 ms after an answer. Answers carry no id. With a round trip of 500 ms, the answer to the first arrived just after the second was sent,
and gave a sample of almost 0. Any link that is slower than 300 ms could do that.

**Fix.** No probe is timed until two round trips after an untimed one. Counting answers does not work, because a node answers several probes with one batch. A site's distance is also the lower of its last two samples.
The unchanged test then passed 60 of 60 repetitions under the same load.

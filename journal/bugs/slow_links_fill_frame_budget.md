# slow_links_fill_frame_budget

**Found** by reading, while the [memory pool](../memory-pool.md) was designed. No run has shown it.

**Cause.** The last quarter of the budget for unsent frames is for links without a backlog. A slow link has none in the moment when it has sent its frame, so it took that quarter with its next one.
Enough slow links kept the budget full, and large frames to healthy peers were dropped.

**Fix.** A link whose backlog has lasted for 2 s may not use the last quarter until 10 s after that backlog's end.

**Rejected.** One frame for every idle link, whatever the budget. The sum would grow with the number of peers.

**Not covered.** A link is known to be slow only after one backlog. Links that have just become slow, or that have been idle for 10 s, can fill the budget until one of them has sent its frame.

**Cost.** For 10 s after a pause, a healthy peer's large frames compete with those of slow links.

**Test.** `UnsentFramesTest`.

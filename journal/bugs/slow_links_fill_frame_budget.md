# slow_links_fill_frame_budget

**Found** by reading, while the [memory pool](../memory-pool.md) was designed. No run has shown it.

**Cause.** The last quarter of the budget for unsent frames is for links without a backlog. A slow link has none in the moment when it has sent its frame, so it took that quarter with its next one.
Enough slow links kept the budget full, and large frames to healthy peers were dropped.

**Fix.** A link whose backlog has lasted for 2 s may not use the last quarter until 10 s after that backlog's end.

**Rejected.** One frame for every idle link, whatever the budget. The sum would grow with the number of peers.

A link is known to be slow only after one backlog, so links that had just become slow could still fill the budget until one had sent its frame. Now, if the budget is full and a prompt link needs it,
a link that took the last quarter and has had its backlog for 2 s loses its frames. A partly sent frame ends with its connection.
Resends cannot evict each other for ever: that link then counts as slow, and no frame in the first three quarters is ever discarded.

**Cost.** For 10 s after a pause, a healthy peer's large frames compete with those of slow links. A discarded frame is sent again from its start.
In the first 2 s, a slow link cannot be told from a busy one, so a full budget still drops new frames, which the protocol repeats.

**Tests.** `UnsentFramesTest`, and `PeerNetworkTest.discardsThePartlySentFrameOfABlockedLinkAndReconnects` on real sockets. It was not run on a cluster.

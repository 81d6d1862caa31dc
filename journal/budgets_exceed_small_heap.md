# budgets_exceed_small_heap

Open.

**Found by** the model that listed [the bounds of a node's memory](memory-bounds.md).

**Symptom.** At `--node-memory 768`, a heap of 345 MiB, a node can exit with `OutOfMemoryError` while every site leads a stream of writes of about 15 MB. It happened in one of two runs with five sites
and slow links, and in one of three runs of the message in [procedure_writes_exhaust_heap](procedure_writes_exhaust_heap.md), after that fix. That message passed both of its runs at 1024.

**Cause.** Each stage has its own budget of at least 40 MiB, and admits one item more. That heap holds 22 such items, and heap dumps showed up to 12. No dump was taken at an exit.
Other leaders' tails and received frames also grow with the number of peers.

**Attempts.** [Sharing a frame's bytes](peer_frames_copied_for_each_peer.md) and counting unwritten effects in the backlog removed some copies. One run of each load then passed, with 263 and 221 MiB live. That does not show a fix.

Not built:
- Followers that refuse accepts above a limit can [deadlock](slow_link_uncommitted_tails_heap.md).
- Refusing work by the heap's measured use needs a recent full collection, and the simulator could not repeat it.
- A leader's budget could be divided by the number of its peers, or granted by its followers. That seems the right fix, and needs measurements of what it costs a single busy site.

**Test.** `TransferMemoryScenarioTest.tailsOfOtherLeadersDoNotGrowWithTheirNumber` is expected to fail. It shows the part that grows with the peers, and not the whole sum.

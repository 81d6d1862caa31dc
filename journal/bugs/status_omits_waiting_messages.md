# status_omits_waiting_messages

**Found by** the runs at scale, and reduced to a script by an independent model.

**How it showed.** After a hand-back, no message of some groups was delivered until the catch-up reached them. `status` counted none, and also none while no site could lead.

**Cause.** The former leader asked the home for a leader. The home decided by its own outdated state, which had no message, and ignored the request. The status knew only the groups that the node was delivering.

**Fix.** A replica that is asked for a leader by a site with a higher commit position fetches the entries from it, and the next request elects it. `WaitingOutboxes` counts the groups of each pass over
the `OUTBOX` index that neither this node nor a live peer delivers, and reads the time of their first message. Those passes now also run on a node without a majority.

**Rejected.** An election at once, without the fetch. A witness or a site without rows must pass the request on, and its own `Fetch` would not show that it is behind.

**Other places.** The count includes the groups beyond the dispatcher's 50,000 senders, evicted senders, and those of a restarted node. A node that stays behind its peers' frames no longer stops these visits:
see [saturated_peers_stall_catch_up](saturated_peers_stall_catch_up.md).

**Cost.** One row read for each visit of such a group. A group without a leader counts at each full replica, and a cut-off node counts messages that others may have delivered.

**Tests.** `OutageProgressScenarioTest.statusCountsAQueuedMessageWhoseGroupHasNoLeader` and `homeThatHasTakenItsShardsBackDeliversAMessageThatItHasMissed`.

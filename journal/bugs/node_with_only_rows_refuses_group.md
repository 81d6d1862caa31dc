# node_with_only_rows_refuses_group, node_forwards_to_cut_off_neighbor, standby_site_ends_retained_watch

**Found by** independent models testing the core protocol and the clients.

**How it showed.** While a home was rebuilt, the only site with a group's rows answered `UNAVAILABLE`, and the group's timers and messages stopped. A node whose neighbor was cut off from the
other sites relayed its `NO_MAJORITY`. A site on standby relayed another's `POSITION_TOO_OLD`, although it retained the changes itself.

**Cause.** A forward was final. Its sender had declined the call, and relayed whatever came back. Only the Java client tried another site, and timers and messages have no client.
The rebuilt node also took its terms back as soon as it voted.

**Fix.**
- A node that has no majority, or finds no site with rows, *hands the call back*: `ForwardedResponse.unable_sites` names the sites that have failed so. The sender routes it again without those, and may
  serve it itself. Each routing excludes a further site. Only a call that has had no effect is handed back. `POSITION_TOO_OLD` for a watch counts as a hand-back.
- A site with a backfill in a shard is not ready, so its successor keeps the term.
- A repair's `Fetch` that runs out of sites becomes a request for an election, which the first site with rows starts.
- The Java client asks all nodes again, for up to 5 s, if one says `POSITION_TOO_OLD` and another gives a temporary error.

**Rejected.**
- Routing again after any `UNAVAILABLE`. That code also means a timeout or a changing leader, and the sender would then elect itself against a live one.
- Trying every other site after `NO_MAJORITY`. When the whole site is cut off, a write's prompt refusal would become an unknown outcome. A node needs a responsive peer in the next site.
- Never ending a watch while one node answers `NO_MAJORITY`. A partition would stretch that wait without a bound.

**Not covered.** A demoted site does not serve a watch from its own history. Hand-backs need cluster version 3.

**Cost.** A handed-back call takes the failed route's round trips first, each time. During a rebuild, the home's clients go to the successor until the whole shard is copied.

**Tests.** `OutageProgressScenarioTest`: `onlySiteWithRowsServesTheGroupWhileItsHomeIsRebuilt`, the two `onlySiteWithRows...WhileTheHomeIsRebuilt`, `nodeBypassesItsSitesVoterThatIsCutOffFromTheOtherSites`,
`standbySiteDoesNotEndAWatchWhoseChangesItRetains`. `WatchTest.asksAReturningSiteAgainBeforeItReportsTooOld`. The simulator's check `node progress` sends requests to each single node, during a
rebuild that gets no rows or with one member cut off. With the hand-back and the rule for terms removed, it failed 6 of 200 seeds: five with the neighbor's `NO_MAJORITY`, and one with the refusal
at the only site with rows. With them, 300 seeds that all had this phase passed.

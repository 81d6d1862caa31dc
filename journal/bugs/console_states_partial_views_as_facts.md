# console_states_partial_views_as_facts

**Found by** an independent model testing the console in Chromium.

| Name | Cause | Fix |
|---|---|---|
| `console_trusts_early_reports` | A peer's report counted 3 s after a node's last answer, whatever the lease | A status has the age of each peer's last reply. A report counts once the peer has replied since it fell silent to the console |
| `console_counts_members_as_nodes` | The page counted members against a total of nodes | A node votes if all its members do. A site with only some is "Partly voting" |
| `unreachable_leader_is_shown_as_none` | Only the voters that answer were asked whether they lead | The leader is unknown if one of them has promised to a site that does not answer |
| `console_shows_partial_rates_as_exact` | Groups' rates had no flag, and a node's first status has no rate | Both are lower bounds, also in `group describe` |
| `reachable_sites_are_misstated` | A peer without a majority is suspected although it replies | The list has the peers that reply |
| `group_link_misreads_plus` | The fragment was decoded as a form | A plus sign is literal. An old link with a space must be made again |
| `console_restart_is_misreported` | The page showed the refusal of its old token | A refusal of an open page says that the console has restarted |

Errors also lost Netty's prefix `finishConnect(..) failed`, and counts of one have the singular.

**Cost.** A node that the console cannot reach is unknown for at least a second, also when the console starts.

**Tests.** `StateBuilderTest` for the first and fourth, and the console's browser test for the others.

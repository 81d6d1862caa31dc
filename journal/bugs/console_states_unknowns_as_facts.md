# The console stated what it did not know

**Found by** an independent model testing the console in a browser. Each case has a browser test in `console.test.js`.

| Symptom | Cause | Fix |
|---|---|---|
| From a cut-off site, "Leader a" and "Deleted no" for a group that had been deleted | Both came from the minority that answered | Both are "unknown" without a majority. `group describe` names no leader then |
| "failures/s: 0" while a cut-off site's clients all failed | A suspected node counted as measured, as if it were dead | Totals are lower bounds while any node does not answer (`StateBuilderTest.totalsLackTheClientsOfASuspectedNode`) |
| "Voting nodes 5 of 5" and "about 2 s left" during a rebuild | A node that copies shards counted as voting, and the estimate covered only lagging groups | The state `COPYING`, and no estimate during a copy (`StateBuilderTest.nodeThatCopiesAShardIsNotShownAsVoting`) |
| "Healthy" on data that was 14 s old | Age only coloured a label | No verdict after 7 s |
| "Writes are accepted" with one node answering | That node answered at the start of the poll, before it suspected the peers whose timeouts the poll then waited for | The nodes that answered are asked again after such a wait. This has no test of its own |
| "Nodes in site a do not vote" although a2 did | The text named sites | It names the nodes unless the whole site is meant |
| Looking up the open group did nothing | It relied on a `hashchange` event | The panel is opened directly |

**Remains.** A partition that starts just after a poll shows with the next one, up to 4 s later. The header gives the age.

**Cost.** One more status request to each live node while another is silent.

# A watch failed at a full site that was still copying its rows

**Found by** an independent model that sent each kind of request to each site during placement changes.

**How it showed.** After `set_placement`, each watch at the new full site got `UNAVAILABLE` until the copy had ended. With the other full site down, watches failed everywhere, while commits went on through the demoted site.

**Cause.** `Router.routeWatch` asked only whether the placement names the site, and never chose a demoted one.

**Fix.** A site without rows passes a watch on. While the full sites change, it chooses as a snapshot read does, which falls back on the demoted sites. A demoted site serves it if it may have the only rows, and either leads the group or has the watch from a full site,
and ends it with `UNAVAILABLE` once the change is complete.

**Failed attempt.** Serving at every demoted site that still has rows. Each such watch then ended with an error, where it had been passed to a full site.

**Cost.** One forward.

**Test.** `WatchScenarioTest.watchAtAFullSiteThatStillCopiesItsRowsSeesTheChange`.

# A rolling restart failed a running backup

## How it showed

An independent model testing backups restarted three nodes in turn, each after the cluster was fully replicated. The restarts followed a long task from site to site, and `create` failed at the third.

## Cause

A task tried each site once, however long ago a site had failed.

## Fix

After the last site, the runner asks the nodes that were unreachable for their status. If one answers, it is no longer skipped, and the task starts another round (`SiteFailover`).
An error that a task itself reports starts none.

## Rejected options

Going on while the failures are far apart in time. A task that times out at each site, as without a majority, would then never end.

## Other places

The tasks of `restore --all` and `verify` use the same rule. It also covers a task that finds every site skipped after restarts within 30 s.

## Cost

A task that crashes its node is tried up to three times at each site. A moved task still starts its work again.

## Test

`SiteFailoverTest`.

# refused_copy_keeps_quota

**Found by** an independent model testing the mail server.

**How it showed.** A COPY between accounts got `NO` during a restart of the node. Its hidden copies kept their quota for an hour, so the repeated COPY got `NO [OVERQUOTA]`.
SIGTERM of a mail server left such copies too, and after a rollback to 0.6.0 nothing deleted them.

**Cause.** The deletion of the staging folder ran once, during the outage that had failed the command. So did the release of a claim.

**Fix.** `CleanupCalls` retries both in the background for up to an hour, and deletes the staging folders of running transfers when the server stops.

**Not covered.** The copies of a crashed server wait for a LIST an hour later. Release 0.6.0 has no code that could delete them, so `docs/upgrade.md` has that step.

**Rejected.** Leaving staged copies out of the quota. A node of 0.6.0 counts them, so an upgrade or rollback during a transfer would falsify the account's size for good.

**Cost.** A server's stop can take one `--timeout` longer during an outage.

**Tests.** `InterruptedTransferTest`: `failedDeletionOfAStagingFolderIsRetried`, `failedReleaseOfAClaimIsRetried` and `shutdownDeletesTheStagingFolderOfARunningTransfer`.

# stalled_credential_process_hangs_backup

**Found by** an independent model testing backups to S3.

**How it showed.** One stalled run of `--s3-credential-process` hung a backup. So did a command with 100 KB of error output.

**Cause.** The provider of the SDK has no timeout and does not drain the error output, and every request waited for its monitor.

**Fix.** `ShellCommand` closes the input, drains both outputs, and kills the processes after 30 s. While the previous credentials are valid, only the thread that renews them waits.

**Rejected.** A timeout around the provider, which gives no access to its process.

**Cost.** A command that takes more than 30 s fails.

**Test.** `S3StoreTest.credentialProcessThatStallsFailsAtItsTimeout` and `credentialProcessMayReadItsInputAndFillItsErrorOutput`.

# erased_flag_missing_after_earlier_restore

The remainder of [mail_reports_erased_result_as_declined](mail_reports_erased_result_as_declined.md).

**Found by** an independent model testing that fix.

**Symptom.** Under 0.2.0 or 0.4.0, a group was deleted, written again, backed up and restored. After the upgrade, the resend of a named id from before the deletion got an empty result without `is_result_erased`.

**Cause.** Those releases stored no flag, and the restore replaced the deletion's position from which it is derived.

**Open; no fix is possible.** The stored record and the group's state equal those of a transaction whose result was empty. Restoring the original backup again with this release sets the flag.

**Test.** `ResultEraserTest.resendShowsAResultThatAnEarlierReleaseHasErasedAndRestored`, expected to fail.

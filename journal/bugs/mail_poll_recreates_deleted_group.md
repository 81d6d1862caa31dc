# A device's poll recreated a deleted account

**Found by** a model that read the code of resets, and then ran it on a local cluster. No release had the bug.

**Symptom.** After `deleteGroup`, one `readChanges` put the group back in `kopra group list`. Queued mail to it was then stored. Without the poll, it became a dead letter.

**Cause.** A deletion changes the reset token. The absent account row parses as one with token 0, so `MailClient` called `mail.reset`.
That wrote the account row, and any write clears `is_deleted`. After a change of a shard's token, a read of a user who never existed took the same path.

**Fix.** An account with no change needs no reset. A device still gets a `RESET`, because its sequence number is above the empty log's.
The first action logs the reset and skips the old UIDs, as before. The procedure checks too, since the deletion can fall between the client's read and its call.

A device that has polled the empty account gets a second `RESET` when the account is recreated. Continuing from sequence 0 would save that,
but a device that listed the account between two deletions would keep those messages.

**Test.** `MailClientTest.keepsADeletedAccountDeletedWhileADevicePolls`.

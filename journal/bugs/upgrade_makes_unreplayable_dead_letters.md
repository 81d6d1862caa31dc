# upgrade_makes_unreplayable_dead_letters

**Found by** the author of [group_prefix_matches_other_tenant](group_prefix_matches_other_tenant.md).

**How it showed.** Release 0.5.0 acknowledged a message from the prefix `user` to `user42/inbox`. After the upgrade it became a dead letter, and every replay was refused.

**Cause.** A replay has the permissions that both the caller and the sender have, and the sender's no longer include the receiver.

**Fix.** If an admin replays a message whose receiver matched its prefix by the rule of 0.5.0, the prefix becomes the receiver's id up to the next slash, here `user42`. A client's replay is still refused.

**Rejected.** The admin's own permissions: the handler's further messages, whose receivers the sender may choose, could then reach any group.

**Cost.** An admin who replays another tenant's message applies it. The list shows its sender, and `PERMISSION_DENIED`.

**Test.** `OutboxDispatcherTest.adminReplaysAStoredMessageOutsideItsSendersPrefix`.

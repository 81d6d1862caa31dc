# group_prefix_matches_other_tenant

**Symptom.** A certificate with the prefix `tenant1` read and deleted `tenant10/bob`. The manual described that, and told the operator to end a prefix with a separator.

**Cause.** `Authorities.hasAccess` used `String.startsWith`.

**Fix.** `Authorities.matchesPrefix` is the only function that compares a prefix with a group id. Certificates and stored messages keep their text, so the rule covers existing ones.

| Rule | Result |
|---|---|
| `cert create-client` appends `/` | Rejected: existing certificates and other CAs' keep the leak |
| Any punctuation may follow the prefix | Rejected: `mail/ann` would match `mail/ann.lee`, and `tenant1` would match `tenant1-eu/bob` |
| Only `/` is a separator | Rejected: it locks out `app:` and `app-`, which followed the manual |
| The prefix ends with ASCII punctuation, or the id ends or continues with `/` | Chosen |

**Stored messages.** Receivers were checked only when a message was enqueued, so an outbox of 0.5.0 can hold a message from `tenant1` to `tenant10/bob`. The receiver now checks too, and
makes it a dead letter with `PERMISSION_DENIED`. Only [an admin](upgrade_makes_unreplayable_dead_letters.md) may replay it: `intersectAuthorities` chose the longer prefix, so a replay by `tenant10/` would have run the message with that tenant's permissions.

**Related.** `--group-prefix "$UNSET"` issued a certificate for all groups, and is now refused. `group list --prefix` stays a plain text search: it needs an admin certificate, and changes nothing.

**Tests.** `AuthoritiesTest`, `OutboxDispatcherTest.neitherAppliesNorReplaysAStoredMessageOutsideItsSendersPrefix` and `DeploymentTest`.

# outage_delays_erasure

**Found by** the author of [deleted_groups_keep_data_without_writes](deleted_groups_keep_data_without_writes.md).

**How it showed.** With two storage sites and a witness-only one, a group was deleted while one storage site was down. The other two kept its log entries, with the deleted values, until that site returned.

**Cause.** An entry is dropped once a majority has it in their rows. No site could be promoted to complete that majority.

**Fix.** From cluster version 3, `PlacementPolicy` promotes a witness-only site if no storage site is left and the group's last deletion is not stable. That site already logs every entry since the deletion,
so the rows give it no value that it lacks. The rule for stable entries is unchanged, and the site still never leads. A member that replaces it while it is being demoted copies the rows, as at any other site.

**Rejected, by reasoning.** Dropping the entries without a promotion: the loss of one more disk could leave neither entries nor rows. Removing the deleted values from the entries: the returning site would pass through states that never existed.

**Cost.** A witness-only site holds such a group's transaction records, delivery marks, queued messages and later rows, until a write after the outage demotes it.

**Tests.** `WitnessOnlyErasureScenarioTest`.

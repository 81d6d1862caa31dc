# k7_older_restore_refuses_named_id

**Found by** a review of restores; an independent model then showed it on real processes.

**Symptom.** After `restore newer --all` and `restore older --all` into a new cluster, a transfer that only `newer` had was refused with
`TRANSACTION_UNDONE` forever, although neither sender nor receiver had its effect.

**Cause.** The first restore left a placeholder for the id among the group's own records, as an ordinary refusal, and refusals never expire.

**Fix.** Markers that expire at the next cluster restore replace the placeholders;
[the opposite bug](named_id_sends_message_twice_after_restores.md) has the design and its cost. A placeholder that 0.2.0 has stored is
recognized by its error, and expires at the next cluster restore, so repeating `restore --all` repairs such a cluster.

**Other places.** The markers of an abandoned or cancelled restore, and those of `--target-group`, expire in the same way.

**Tests.** `RestoredTransactionsTest.executesANamedIdThatALaterClusterRestoreUndid` and
`clusterRestoreExpiresThePlaceholderOfAnEarlierRelease`; `RestoreSequenceTest`.

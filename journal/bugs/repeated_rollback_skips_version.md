# repeated_rollback_skips_version

**Found by** an independent model testing the operator's commands under faults.

**How it showed.** `procedure rollback` lost its majority, and said that repeating it was safe. The first change committed later, and the repeat went back a second version.

**Cause.** `MembershipAdmin.submitChange` gave every change that advice. A rollback without `--to` is relative to the active version.

**Fix.** The command supplies the advice. A rollback names its `--to`, in the error and also before it changes anything, for a command that is interrupted.

**Rejected.** Requiring `--to`. It would break the scripts of 0.6.0, and make the usual rollback two commands.

**Other places,** by reading. The other changes name their final state: `deploy`, `node add`, `drain`, `decommission`, `replace`, `set-address`, `select-map`, `site limit-replicas`, the revocations and
`upgrade finalize`. Their repeat changes nothing or is refused. `node recover` skips the members that it has already given up. A second `declare-rollback` changes the reset tokens again, which loses nothing.

**Tests.** `RepeatAdviceTest`, `ProcedureDeploymentTest`.

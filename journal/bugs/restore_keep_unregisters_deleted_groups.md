# restore_keep_unregisters_deleted_groups

Open, as a case of `global_index_keeps_deleted_values`. No fix was built.

**Found by** an independent model testing the fix of [restore_keep_skips_new_groups_index](restore_keep_skips_new_groups_index.md).

**How it showed.** Five groups were created and deleted after a backup, with entries in an index group that the backup lacked. After `restore --all --other-groups keep`, `erase-deleted` succeeded and left all 50 entries.

**Cause.** The restore sets the registrations back, and writes again only those that it finds through the schemas of existing groups. `erase-deleted` leaves the entries of an unregistered group.

**A possible fix.** Read every row of each group whose id can hold registrations, as `restore --group` does. That needs memory for all registrations of the cluster, or a copy in the cluster.

**Remedy.** `deleteStaleEntries` deletes the entries.

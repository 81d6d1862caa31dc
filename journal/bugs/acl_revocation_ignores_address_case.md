# acl_revocation_ignores_address_case, acl_revocation_ignores_capitalized_address, group_acl_entry_locks_owner_out

**Found by** two independent models testing the mail server.

**How it showed.** `DELETEACL F Bob@Example.com` answered OK, and Bob went on reading. A group entry, or `-anyone`, locked the owner out.

**Cause.** Logins were in lower case, identifiers stayed as typed, and James compared them exactly. Its resolver throws on a group, and applies negative entries to the owner.

**Fix.** `Acls` converts identifiers to lower case in each command and each read of a stored ACL. The next change stores the result. The owner always has every right, and SETACL refuses a group.
The repair never adds a right, because the order of the stored entries is unknown. A negative entry with capitals takes effect. A positive one, which never had an effect, limits the lower-case entry, and is dropped if there is none.

**Rejected.** Merging positive entries. After `SETACL Bob`, `SETACL bob` and `DELETEACL bob`, the upgrade would have given Bob access again.

**Not covered.** A `DELETEACL` or `SETACL ... -r` with capitals stored nothing in 0.6.0. The owner must repeat it.

**Cost.** An owner may have to repeat a grant.

**Test.** `AclTest.identifierIgnoresCase`, `storedIdentifiersWithCapitalsOnlyRemoveRights` and `noEntryRestrictsTheOwner`.

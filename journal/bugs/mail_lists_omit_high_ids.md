# mail_lists_omit_high_ids

**Found by** an independent model testing `kopra-mail`.

**Symptom.** Of 100 events and 100 contacts with random ids, a listing from id 0 returned about half, with no error.

**Cause.** The ids are `uint64`, and a key holds them as signed numbers, so the ids from 2^63 are stored before 0. The tests used ids 3 and 4.

**Fix.** A listing scans the ids from the first one upwards, and then the negative ones, in one request. Changing the key would need a migration
of every mailbox. Declaring the ids signed would leave every existing caller wrong.

**The same kind.** `scanValues` dropped `has_more`, so a list that ended at the page limit of 1 MiB looked complete. That affected folders too.
`RowListing` now reads on until the caller's limit. The pages must have one position. Exact reads would fail for as long as the mailbox is busy,
so a list that does not fit in one response is read again with a pin. A flag in the result would not have helped a caller that compares the size with its limit.

**Cost.** One more scan for contacts and events. A list of over 1 MiB reads its first page twice. A caller that worked around the bug by starting at
`Long.MIN_VALUE` must start at 0.

**Test.** `MailClientTest.listsEveryUnsignedIdAcrossPages`.

# Who deletes the chunks of a streamed value

## Problem

In 0.5.0 the application did, through `StreamedValue.deleteValue`. A mail server's COPY puts the same reference in a second row, and the
expunge of the first row then left a copy without bytes. `deleteRow`, an overwrite and a range delete left the chunks for ever, where erasure
did not reach them, since they were live rows. The manual described both as caveats.

## Where references are counted

These were compared by reasoning.

| Option | Result |
|---|---|
| A count that `attachValue` and `deleteValue` maintain | Conditional writes, gRPC clients, the command line and range deletes bypass it |
| `BufferedTransaction` reads each row that it replaces | The same for gRPC, and a remote read for every put |
| The leader reads each row that a write replaces | A range delete reads all its plain rows |
| Only mark and sweep in the scrubber | No cost for writes, but deleted data stays for a week, and `erase-deleted` misses it |
| The leader keeps an index of the rows that hold references (chosen) | Every kind of write passes `EntryBuilder.addUserMutation`. A range delete scans only the index |

The index has two row spaces: key to reference, and upload id to count and size. Watches, scans and backups do not see them.
`GroupState.value_index_phase` says whether the group has any value. If not, a put costs a comparison of its value's length and of its
key's first byte, and the state has 3 more bytes. Otherwise each put or delete costs one lookup in the index, on a worker. A group
returns to the first case with its last value.

## One way to build the index

Three cases have no usable index: groups of data format 6, restored groups, and a commit whose index changes would not fit in an entry (a
range delete over a million attachments needs about 120 MB of mutations). All three clear the index and build it again, in entries of bounded size.

1. **Counting** reads one page of user rows in each entry. Writes maintain the index for every key meanwhile. The row for a key decides
   whether its reference is counted, so the order does not matter. No chunk is deleted, since an unread row may refer to it.
2. **Sweeping** visits each value's first chunk, and deletes those with neither a count nor a marker. This also removes the orphans of 0.5.0.

The leader submits the steps as soon as it sees the phase. A group of format 6 gets its phase from one read at its next write, or from the
scrubber if it is idle. So the orphans of an idle group stay until the scrubber's visit.

Rejected: exporting the index in backups. Earlier backups lack it, and a client's own restore chunks could carry wrong counts.

## References inside other values

A program of 0.5.0 could attach a value, and then overwrite the row with a record that contains the reference. The first sweep took such
chunks for orphans, so the upgrade lost them. Now the first count of a group, after an upgrade or a restore, searches every value for the
reference's prefix, and puts a retention row for each stored value that it finds. Sweeps skip those. A whole reference ends the retention.

| Option, compared by reasoning | Result |
|---|---|
| Never sweep chunks of format 6 | Attachments that users deleted with `deleteRow` are never erased |
| Skip the sweep of a group that contains the prefix anywhere | One mail with those bytes stops the erasure of a mailbox's attachments |
| Search in every count | A mass delete keeps attachments that a change log mentions |

A reference that is compressed, encoded or stored elsewhere leaves the same rows as a deleted one, so no migration can tell the two apart.

That search [lost attachments](bugs/upgrade_deletes_moved_embedded_value.md). Release 0.7.0 takes the first option of the table, and adds a command that releases the chunks.

## Rules that the model needed

- **Any put of a reference attaches the upload.** Otherwise a row that got its reference from `putValue` would dangle when the upload expires.
- **Chunks go at the end of the entry.** A transaction's mutations are sorted, so a move can delete before it puts.
- **Range deletes skip the reserved keys.** `deleteRange` from a key to the end of the group covers the chunks of references below that key.
  Refusing it would break "delete everything".
- **A counted reference proves no chunks.** Format 6 has references whose chunks are gone. The first copy of an indexed reference reads the
  last chunk, and stores the size for later copies.

## Costs and limits

- During a backup, deleted chunks get before-images like any row, 4 MiB for each retry of the write. That now also applies to `deleteRow`.
- A restore of a group with values reads its plain rows once more.
- A client of 0.2.0, which counted no bytes, can no longer attach an upload.

## Tests

`StreamedValuesTest` compares 40 seeds of 300 steps with a sorted map: five kinds of write, restores, and conversions to format 6 with orphans,
while index steps run in between. `UploadScenarioTest` covers the leader's steps, and `SingleSiteTest` a real client and the command line.

# An acknowledged deletion kept transaction results

Found by an independent model testing deletion. A `deleteGroup` of a group with 66,000 results timed out after its first entry, and its resend was
acknowledged. A later backup had the 2,000 results that the first entry had left. It needed traffic on other groups in between.

## Cause

`HeaderCache.findHeader` parsed each header from one reused array, with aliasing. The erasure's cursor is the only `bytes` field of a header, so the next
lookup of any group overwrote it. `ResultEraser` took a key of no known row space for the end. The cache's test compared each header before the next lookup.

## Fix

- The header is parsed from a copy. That costs one allocation of about 100 bytes when a group is loaded.
- A cursor in no known space restarts the erasure. Throwing would have stopped nodes on the cursors that 0.2.0 has stored.
- `LeftoverCollector` scans a data directory's headers once, and sends `ErasureRepair` for each group with rows that was ever deleted. The leader reads
  all its records again, and appends an entry only if something is left, or if there are over 64 pages. The node's record notes the end of the scan.

| Rejected repair | Reason |
|---|---|
| In the scrubber's visit | Up to a scrub interval late, so `erase-deleted` after an upgrade would miss the results |
| A flag in `LastDeletion` | An entry for every deleted group, although almost none is affected |

The scan runs in the background after the first start. An `erase-deleted` before its end fails, and says what remains. Backups that 0.2.0 wrote keep their results.

## Other reused buffers

Aliasing needs `unsafeWrap`, so each call was read.

| Place | Result |
|---|---|
| `FieldWriter` | Only appends to a chunk, and allocates the next |
| `SharingOutput` | Shares arrays of at least 64 KiB. The encoder's reused buffers are smaller |
| `ResponseEncoder` | Reuses its array, and copies from it |
| `ValueCopier`, `EffectsEncoder`, `FieldReader`, `ValueStreamer`, `Compression`, keys, RocksDB values | A new array each time |

Tests: `GroupLookupTest.keepsTheBytesOfAHeaderWhenAnotherIsFound`, `ResultEraserTest.repairErasesWhatAnEarlierReleaseHasKept`.

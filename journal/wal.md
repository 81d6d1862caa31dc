# The write-ahead log

## The problem

Every vote waits for a sync, so the log sets a floor under commit latency and CPU. Its recovery also decides whether a
node may keep its identity: a torn end must be dropped unaided, while the loss of a synced batch means lost votes. A
wrong verdict one way breaks Paxos. The other way, one power cut at all five sites would rebuild every voter at once.

## Design: one frame for each sync

The batches of one sync form one frame with one checksum, and the next frame is written only after that sync returns.
At most one frame is ever unsynced, so **any valid header with a higher frame number proves that the broken frame was
synced**. The blocks of the torn frame may persist in any order, because only its first block has a header.

These alternatives were rejected on paper, and not built:

| Option | Why not |
|---|---|
| A header for each batch, with a "synced through" field | A torn write leaves valid later records behind a hole. They must be told from attestations, and erased before the next write |
| Packing frames without padding | The next write rewrites the block that holds the end of a synced frame. Padding costs up to 4 KiB for each sync, so the core must count it against its redo budget |
| A header and a salt for each segment | One flipped bit in the last segment's header hides the segment and every attestation in it. With one random id for the whole log, each frame can be checked alone, and row data still cannot imitate a header |
| Segments named by their first sequence | Rotation needs a rename and a directory sync on the commit path |
| A new segment at each start, to escape the torn frame | A restart loop pins a segment for each start, and a full disk cannot start |
| An end marker that the next frame overwrites | If it is the only frame of the only live segment and its overwrite tears, recovery finds an obsolete segment and reports false damage |
| Ordering segments by batch sequence | A segment that holds only an empty frame ties with its successor; hence the frame numbers |

Recovery ends by appending an empty frame. It overwrites the torn header, which a later torn write could otherwise
complete, and it attests the last real frame.

Files never grow on the append path. Segments start at 1 MiB and grow with the log to 32 MiB, so an idle node's WAL is
2 MiB. A full disk can then fail only the creation of a segment, which can be repeated, and never a frame.

## Direct against buffered I/O

`WalBenchmark`, through the production threads: 6,000 batches of 1,200-byte records, one in flight, three alternating
runs, ext4 on a virtual disk that other jobs were using. CPU is the whole process's, and includes waking the sync thread
and the submitter for each batch. Median (range), in µs for each batch.

| Records | Direct: CPU | p50 | p99 | Buffered: CPU | p50 | p99 |
|---|---|---|---|---|---|---|
| 1 | 166 (143-168) | 305 (262-313) | 1,232 (1,204-1,355) | 181 (166-190) | 318 (260-338) | 1,289 (994-2,375) |
| 16 | 161 (135-175) | 322 (284-332) | 1,443 (1,229-1,662) | 158 (150-201) | 306 (266-382) | 1,511 (1,299-2,031) |
| 128 | 228 (205-228) | 414 (408-417) | 1,476 (1,165-1,538) | 235 (215-263) | 406 (398-448) | 1,892 (1,234-3,890) |
| 128, cold JVM and new segments | 383 (366-420) | 476 (435-491) | 2,533 (1,870-3,297) | 421 (326-598) | 458 (364-488) | 3,129 (1,555-3,993) |

I expected direct I/O to be clearly cheaper. The difference is inside the noise. It is the default because it keeps
half a gigabyte that nobody reads out of the page cache, and because of the bug below.

The number that matters is the fixed cost: **a sync costs about 160 µs of CPU, and a further record about 0.5 µs.** The
log syncs as soon as it has a batch, so the caller's batching decides the cost of a transaction.

## What the tests found

- `StorageEngineCrashTest` kills the engine or cuts its power at a random file operation, 25 times for each seed. Each
  unsynced block is kept, undone or garbled. 5,000 seeds passed with no lost batch and no false damage. On a disk that
  ignores syncs it fails, as it must.
- The cluster simulator found what that test's disk did not model. With buffered I/O, Linux marks the pages of a failed
  `fsync` clean and keeps them readable. The restarted node read the last frame from the cache and built on it, and the
  next power loss left a hole, in about 2% of the seeds. Rewriting the frame in place would endanger it when it *was*
  synced, and a copy further on would need a chain that tolerates holes. The fix evicts each file from the page cache
  when it is opened. Direct reads never had the problem. No real device was made to fail an `fsync`.
- On a real 400 MiB tmpfs that another writer filled to the last byte, appends waited, reads worked, and a killed
  process restarted. A second restart failed, because the first had used up the ballast file. The running node now
  restores it.

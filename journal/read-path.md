# The read path

## Problem

At 8ee1b01, reads were 24% of the CPU time of `mail` and 40% of its event loops: 11 us on the loop for a cached read, and 3 us of protobuf
beside it. A read looked in a `HashMap`, parsed a header, built a `Replica`, and searched each memtable, the root and up to five pages, with a
dependent cache miss at nearly every step. The aim was 3 us and 600 B.

Random loads from 1 GiB, with the next group depending on the last:

| Independent loads | 1 | 2 | 4 | 8 | 64 |
|---|---|---|---|---|---|
| ns for each | 215 | 133 | 78 | 41 | 38 |

Adjacent lines also cost 40 ns each. So overlapping gains a factor of six, and loses it again if five of six lines were not needed.

## Result

One site, `mail` at 20,000 a second on 150,000 groups, both builds side by side on a busy machine, from one profile each. The later build also has the
other changes of that day, among them the new memtable. Decoding and encoding are included.

| For one read | 8ee1b01 | 5d76a5a |
|---|---|---|
| Event loop | 15.0 us | 2.5 |
| Workers | 0.5 us | 5.1 |
| Allocated | About 3.9 KB | 1.4 KB, of which 0.3 is the response |

**The loop's aim is met only because work moved.** The whole read costs half, not a fifth. In `bench-protocol`, which has no store and no decoding, a get
allocates 456 B against 1,554, a scan of 20 rows 2,101 against 3,793, and a forwarded get **3,604 against 2,996**, because its response is decoded again.

## Each part

Five four-core servers at 70,000 a second, on 300,000 groups. One process switched between the variants every 0.5 s. The figures are percent of a core:
the mean over the servers of the median of 28 periods. Differences of one point are noise.

| Variant | Loop | Workers | Sum |
|---|---|---|---|
| Everything | 55.0 | 21.0 | 76.0 |
| Rows are read on the loop | 61.0 | 14.5 | 75.5 |
| Even single reads go to a worker | 55.6 | 21.3 | 76.9 |
| No prefetching for reads | 56.2 | 21.0 | 77.2 |
| An idle group gets a `Replica` | 56.3 | 21.1 | 77.4 |
| On the loop, with no prefetching | 60.2 | 14.4 | 74.6 |
| Every read is a protobuf `Call` on the loop, over the new store code | 63.6 | 14.4 | 78.0 |

- **The job** saves no CPU time. It is kept because the loop is the limit, and a worker is woken for the batch's procedures anyway.
- **Prefetching** was my main hope, and gained nothing here. One cause was a bug: C2 removes an unused `getOpaque`, so no bucket was loaded early. With that fixed,
  a batch of 16 on the store alone takes 3.1 us for each read against 3.8. Two gets take 2.9 against 4.4, and a scan 7.5 against 9.0. One get takes 1.6
  against 1.5, because it needs only the newest page. Prefetching only that page, or also a scan's values, made no measurable difference to the mix.
- **Not measured alone:** pages with all keys before the values, rows copied straight into the response, one buffer for each GiB of the cache, the
  replica table, and reads over unwritten effects. In the profiles, `ByteBuffer` and chunk objects had been 1% of all samples, and reads that needed their own job 1.3%.

Keys first was chosen over key prefixes beside the offsets: it adds one bit to an entry, and also suits keys with a long common prefix.

## Beyond memory

The store's benchmark with 1,500 mailboxes and 43 MiB. A replay of its cache operations showed that capacity matters more than policy: 12% more saved 23% of the misses,
and no choice of credits saved more than 16%.

| Change | File reads for a commit |
|---|---|
| Before | 0.210 |
| A rewritten leaf is cached only if the old one was. The replay promised 16% | 0.201 |
| And new pages of groups that nobody reads here stay compressed | 0.176 |

The CPU time fell by 3%, within the noise. Reads are a sixth of that benchmark, and checkpoints over half.

## 40 million groups

I had tuned for groups whose pages are cached. On 25 servers with 40 million, an ordinary group is used every 190 s, and only 75% of the peak was in budget.
At a node with rows of 4.8 million groups, workers took 53% of the CPU time: 18 points for roots, mostly in RocksDB, and 11 for file reads.

| Change | Reason |
|---|---|
| Roots stay cached while they take at most a quarter of the cache. After a start, a scan loads them up to an eighth | Pages had pushed them out |
| A batch's job reads files for up to 2 ms, and stops doing so after a slow one | A miss had taken a second trip to a worker |
| A reader caches nothing while the cache compacts a chunk | 2% of the samples were in a contended monitor |
| With a full cache, a small group whose leaf was read is folded at each checkpoint | Each page is a file read |
| After a start, a scan loads the headers of the groups with rows | With the other four, headers took 21 to 27% of a restarted node |

Three nodes of one site were restarted under load, two of them with the first four changes. Three minutes later, roots took 2.0 and 2.4% of their CPU time against 16.8%, and their workers 69 and 77% of a
core against 141%. Their request rates were not recorded. No change was measured alone.

**That did not bring the cluster into its budget.** After a restart of all nodes with all five, it kept 64 to 75% for the first minutes, and one generator less. Left over:

- Two nodes made 6,000 and 10,500 disk reads a second. The pages of the groups that a node leads exceed its cache, and the operating system's blocks also hold other groups. Keeping pages
  compressed after a read would hold more of them; not tried.
- Headers still took 12 to 21% where a node is a witness of many groups. I had left those out of the scan, but forwarding and change lists need them.
- The central site's 8 million roots exceed an eighth of its cache, and took 11 to 15%.

## Checks

Each faulty variant ran 150 simulator seeds.

| Variant | Failing seeds |
|---|---|
| A header with a mark or a tail counts as idle | 13 |
| An idle group needs no lease | 82 |
| Unwritten effects are ignored | 149 |
| The job takes its snapshot when it runs | 5 |

## Not built

| Option | Why not |
|---|---|
| A cache of encoded results, by group and position | By arithmetic 60% of `mail`'s reads hit, which saves about 4% of a node. At 40 million groups it needs 1 GB for that |
| Passing a forwarded response on without decoding it | About 0.6% of the samples |
| A flat encoding of the whole header | About 1%; only the fields of a read are flat |
| Epochs instead of pins in the cache | One slow reader would stop all insertions |

# forced_start_trims_witness_before_generation

**Found by** an independent model testing forced starts, on real processes.

**How it showed.** Five sites. Three full sites were restored from older disks and forced to start, and skipped a silent witness. The other witness had the only copy of two
acknowledged writes. It trimmed them with no saved copy, in 149 of 200 groups in one run.

**Cause.** The map that gives up a skipped peer starts no generation. Until a later map does, the forced nodes drop their peers' group messages, but their catch-up streams run.
A stream's stable notice named the recovered position. The witness distrusted such a position only after its own map had a new generation.

**Fix.** That of [stream_notice_trims_forked_witness](stream_notice_trims_forked_witness.md), which was written before this report: the witness must have the notice's history id
at the stable position, whatever its generation. The script then saved every group, in each of three runs with 200 groups and two with 400. There is no further cost.

**Other carriers of a stable position**, checked by reading:

| Carrier | Why the witness keeps the entries that a recovery has given up |
|---|---|
| `Applied`, `StableNotice`, `Accept` | Each follows a message that a forced node drops until it has the generation. That map also changes the epoch, so the receiver has it too, and fetches the state |
| `Learn`, and a pull of a shard copy | The recovered position has no entry and is above every source's log. Only a skip reaches it, and the skip saves |

**Remaining limit.** Between logs of different lengths, a fork with equal outages and generations on both sides is not detected. That also applies to a stream's page:
the notice has the id of the page's log, and the full sites report only positions. If the page is the witness's own, the reader's log is longer, and another full site is within the page,
the witness could trim without an `unverified_history` copy. This was found by reading, and has not been reproduced.

**Not built.** Starting a generation in the first map would close only this window, and not the fork of a memory snapshot.

**Test.** `DiskDiscardScenarioTest.witnessSavesItsEntryAfterAForcedStartThatSkipsAPeer` delays the second map. It fails with the earlier check of stream notices.

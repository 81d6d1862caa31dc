# k13_write_overload

**Verdict: no lasting overload reproduced, but requests failed; inconclusive.** Three sites, `mail-write` at 2,000 a second on 5,000 groups.

| Run | Failed | Recovery |
|---|---|---|
| Control, cold and beside another cluster | 56,979 of 180,121 | None failed in its last 20 s. It is no valid control |
| The syncs of c's store blocked for 40 s | 5,605 of 180,284, of which 5,583 `OVERLOADED`: 4,040 at c and 1,565 at the healthy site b; [diagnosed later](blocked_store_refuses_writes_until_stuck.md) | The last failed within 10 s of the fault's end; fully replicated by 20 s |
| Ten times the rate for 40 s | 732,597 of 900,314; the generator was probably saturated | Normal 15 s after the surge |

The runs shared eight cores with other work, on a machine with a load of 29 to 120. Each figure is one run.

# One request for each mail command

## Problem

James calls its mappers several times for a command. From a witness, each call is a WAN round trip. A prototype took 4 for SELECT, 6 for COPY, and 21 for a STORE on 10 scattered messages.

## Design

| Technique | Commands | Round trips from a witness, before and after |
|---|---|---|
| Prefetch the predicted rows into a cache of key ranges. A miss is only slower | SELECT, LIST, FETCH FLAGS | 4, 2, 2 to 1 |
| One procedure call with the whole set, and no read | STORE, COPY, MOVE, EXPUNGE | 21, 6, 6, 5 to 2 |
| Run James on the folders that the session last saw. The commit checks them, and a command without a commit runs again | APPEND, CREATE | 3 to 2 |
| Commit `\Seen` while the message is read | FETCH BODY[] | 5 to 2 |

RENAME and DELETE first stayed with James, at 4.1. As procedure calls they take 2.1, and a rename includes its children atomically.

A procedure call carries the queries for the selected folder's changes, so a write needs no read afterwards either.

FETCH BODY.PEEK[] takes two round trips from a witness, because the content's key is in the message's row. Keys by UID would save one, but COPY and MOVE would then copy every byte. A COPY of 20 MB now takes 51 ms.

## Changes of other servers

| Option | Result |
|---|---|
| An event bus between servers | Not built: a second channel, without the commit order |
| A watch of mutations, or a log of changes in the group | Not built: a session that falls behind needs a second mechanism |
| An index by MODSEQ, and bitmaps of the UIDs | Chosen. A session can be any distance behind. It reads the bitmaps only if its count differs from the folder's |

The bitmaps also give SELECT its 100,000 UIDs in 98 rows and 36 ms. IDLE uses a watch of positions only to wake up.
From 90 ms away it took 170 to 180 ms; the first notification of a new server took 390 ms, and the slowest on a saturated machine 720 ms.

## Gaps between small and large inputs

Single runs on three shared cores.

| Case | Before | After | Change |
|---|---|---|---|
| FETCH `CHANGEDSINCE`, 6 changes in 100,000 messages | 576 ms | 3 to 10 ms | Reads the MODSEQ index instead of every row |
| The first 2 KiB of a message of 20 MB | 139 ms | 27 ms, and 93 ms on a saturated machine | Fetches chunks as far as the reader gets |

The first version used `downloadValue`. In the failover check, a FETCH failed because the site that held its pin was killed. Chunks never change, so `Download` reads them with no pin.

A change of all 100,000 messages takes 10 s, where the prototype's EXPUNGE took 27 s. That is 100 commits, of which the WAN takes 4 s. Larger batches were not tried, because they approach the procedure timeout on a cold node.

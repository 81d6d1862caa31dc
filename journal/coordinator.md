# Change lists and leases

## Problem

As specified, every voter lists every accept to each of its four peers: 20 list items for each commit, each needing a
look-up of the group at the holder, and a disk read if the group is cold. Omitting what all voters are known to hold removes
only the items older than one settle round (about 200 ms), which is half of them at five leases a second. After an outage, an
old cursor was to fall back to a scan of all group headers, whose cost follows the groups that exist, not those that lag.

## What was built

A list item serves two purposes with different deadlines. A *reader* needs it before its next grant, for safety. Every other
voter needs it eventually, for repair. So a holder has two cursors:

- Recent accepts (under 1 s) are listed only to sites in the `Accept`'s reader mask, and not to the incarnation that
  proposed them. With the default of one reader, the leader, that is nobody.
- After 1 s an accept is dropped for each site that the leader's `Settled` message named as holding it, and otherwise
  appended to a stored list for that peer.

There is no stamp and no header scan. A peer's stored lists hold exactly what it missed. Only the part for groups that it reads
precedes a grant ([catch-up](catch-up.md)).

Why omitting non-readers is safe: take a read at position x, where the site is a reader in the placement at x. If x+1
committed before the read began, its `Accept` had the site in its reader mask, so the site confirmed it or a grantor in its
majority listed it. The barrier is then at least x+1, and the read would not have happened at x. That is also why reader
status is checked at the position read, after the wait.

## Smaller changes to the starting design

| Change | Reason |
|---|---|
| No `Invalidate` message | An `Accept` that a reader cannot append is marked and acknowledged as a mark. The leader's retry is an `Accept` with no entries, so it never sends 16 MiB twice |
| A non-reader forwards the whole read | Asking for a position and reading locally costs the same round trip, and uses a cold cache. The quorum query remains for nodes without leases |
| The grant rule is "acknowledges the last reply that granted" | "The previous reply" never holds when the round trip exceeds the request interval |
| `Settled` doubles as the witnesses' commit notice | Two messages and two WAL records fewer for each commit. Witnesses now get most entries not at all (speed.md) |
| Writes wait while a majority has been silent for 0.7 s | They can then be refused at 1.4 s, instead of being proposed and left unknown |

`ReadPolicy.QUORUM` turns local reads off. It costs one round trip to a majority for each current read.

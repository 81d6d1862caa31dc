# forward_id_reused_after_rollback

## How it showed

An independent model testing disk rollbacks ran a node that no peer heard from, let it forward reads to a paused node of its own site, and put its
earlier disk back. The next process got the late responses: reads returned another tenant's rows, and commits that never ran were acknowledged.

## Cause

Ids started at `incarnation << 40`, and a response was matched by its id alone. A rollback repeats an incarnation. Peers detect that if they have seen the
erased process, but a node of the same site is no peer, and with five sites a node may start without the one peer that has.

## Fix

Nothing on the disk can make an id unique, so each kind of match now rests on a random value.

| Matched by | Now |
|---|---|
| The ids of forwarded calls, position queries, snapshot transfers, copy requests, copy streams, catch-up queries and proposal batches | One counter for the process, `RequestIds`, from a random 62-bit start. The last two were random already |
| An incarnation: ballots, lease replies, clock probes, heartbeat replies | A peer's frames name the run that it has admitted (`Frame.receiver_run_id`). The receiver drops a frame for a run that its disk does not hold |
| The ballot of a map fallback, whose sources need not be peers | Its `incarnation` is random |

- A `Delivery` is a forwarded call, so a repeated id could have acknowledged a message that was never applied. The first row covers it.
- `CurrentReads.handleReply` does not compare the group. It need not, since one id now names one query of one process.
- `CopySource` replaced a stream only for a higher request id, which a restart no longer gives. `RequestIds.supersedesId` takes a far lower id for another process.
- A lease reply's `reply_id` still starts from the incarnation. It has to grow across restarts, matches no request, and can only delay a grant.
- Pin, turn and connection ids and the tokens of the start-up check were random. A backlog page is matched by its cursor, and is true for any process.

Echoing the run id in each kind of reply was the alternative. It needs a field and a comparison in ten messages, and cannot cover ballots, which are stored.

**Cost:** 10 bytes in each frame between peers, and 3 in each id.

**Not covered:** a snapshot of a virtual machine's memory restores the counter and the run id too. That is one process that lives twice.

## Tests

`LateResponseScenarioTest` has the forwarded call, and a late grant that only `receiver_run_id` stops. The second at first passed without the fix: a holder that
acknowledges no reply gets no grant. The simulator's fault `REPEATED_INCARNATION` and its check
`request id` fail 56 of seeds 1 to 600 on the old code, first seed 10, for forwarded calls and position queries. No earlier fault rolled back a whole
process that had forwarded calls unseen. On real processes, the original schedule gave only right answers.

# Retryable refusals

## Problem

A mail server names each delivery by its queue id. A delivery that met a full quota, or a leader without the procedure, got that refusal for ever.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| Do not record the refusal | The client resends after a lost response. The second copy is refused, the caller is told so, and the delayed first copy commits once the quota has room |
| The same, but report `Unknown` if a copy is undecided | Every call with a named id may have an earlier one, so the caller would never see the refusal |
| Each call has a random attempt id, and a record refuses only its own | A delayed copy of an older call differs from the record too |
| Each call has a timestamp | Safety would depend on the clients' clocks |
| Record it, and execute again only for a copy that has seen that record (chosen) | One more round trip for each retry |

The proof of having seen it is `retry_token`, the history id of the refusal's entry. A response has the token only if it comes from the record, and the client takes
one token in each call. So a call ends with a refusal only after an entry that has invalidated the token of all its copies.

`resolveCommit` records the same refusal again. Returning it unchanged would leave a copy with the token undecided, and a cancellation would make it permanent.

A restore does not stage these records. A restored record takes precedence over the group's own in the next backup, so it would hide the retry's commit, and the
id would execute twice. `RetryableRefusalsTest` has that case.

Refusals that earlier releases have recorded stay final.

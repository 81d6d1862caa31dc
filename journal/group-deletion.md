# What deleting a group removes

## Problem

`deleteGroup` deleted the user rows only. A resend of a named transaction returned a mail subject after the deletion, and the subject was in
a new backup that reported 0 rows. Going through every row space and cache found the rest of the kind.

| Where | Now |
|---|---|
| Results and error messages in transaction records, named, generated and restored | Erased. The position and error code stay |
| Dead letters | Deleted. A message that arrives later still becomes one: it is its sender's data, and must not vanish silently |
| The watch history | A watch from before the deletion gets `POSITION_TOO_OLD` |
| The outbox | Stays until it is delivered, because its messages have committed |
| High-water marks | Stay. They hold the senders' group ids, which deduplication needs |
| A read-only transaction that started earlier | Still sees its position |

## Erasing an unbounded number of records

These were compared by reasoning.

| Option | Result |
|---|---|
| Hide results when they are read | They stay on disk and in backups |
| Keep results in their own row space, and delete its range | One more key for every procedure call, to speed up a rare operation. Existing records would still need rewriting |
| Delete the records and raise the floor | Named ids would run again, and generated ones lose their 10 minutes |
| Rewrite them in the background | Needs a work index and a driver that survive leader changes, and the caller cannot know when it has ended |
| Rewrite up to 64,000 records or 64 MiB in each entry, and answer `OUTCOME_UNKNOWN` until none remains (chosen) | Every client must already resend such a commit, through any failure. So an acknowledged deletion is complete, and the node needs no new role. A typical mailbox takes one entry |

Lookups hide the remaining results from the first entry on.

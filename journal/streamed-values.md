# Streamed values

## Problem

A value is at most 1 MiB and a transaction 16 MiB, but a mail attachment can have 25 MB. Each application had to split it, hide the
parts until all had arrived, and find the parts of uploads whose client had died.

## Where the chunks are

These were compared by reasoning.

| Option | Result |
|---|---|
| Larger entries | One entry of 100 MiB blocks its group and its peer links for seconds, and is held whole on three heaps |
| A row space of its own, with its own requests | Hidden from scans and watches. But restores exchange two spaces, so it needs two, and backups, deletion and procedures each need new code |
| User rows under a prefix that starts with 0xFF (chosen) | Backups, restores, `deleteGroup`, read-only transactions and procedures work unchanged. A scan or watch of the whole group receives the chunks, unless it uses `StreamedValue.APPLICATION_KEYS` |

An upload writes a marker row, then chunks of 512 KiB, four at a time. Attaching deletes the marker and writes a reference, so it is a
small transaction whatever the size. Each chunk and each deletion of an upload is conditional on the marker. So a delayed chunk cannot
follow its upload's deletion, and a deletion cannot remove an attached value. A wrong clock can only make an upload fail before it is attached.

## Who collects an abandoned upload

| Option | Result |
|---|---|
| The group's next upload | Needs no server code, but a user who never uploads again keeps the chunks forever |
| An index of groups with markers | The leader would have to inspect the keys of every commit |
| The scrubber (chosen) | It already loads every group once in each interval. It adds one short scan at the home. The space returns after up to eight days by default |

A client whose upload fails deletes it at once, so the scrubber is needed only after a crash or a missing `attachValue`.

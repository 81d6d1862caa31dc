# One stalled upload made a backup hang

## How it showed

Found by an independent model testing backups. A server stopped reading one PUT. The node's thread stayed in a socket write, and the node
answered its probes, so the task never moved.

## Cause

The timeout of `HttpURLConnection` applies only to reads, and an interrupt does not end a write on a platform thread.

## Fix

Each attempt of an upload has a timeout of 60 s, after which the SDK interrupts its thread and retries. Requests run on virtual threads,
where an interrupt closes the socket. So a cancelled task frees its thread too.

## Rejected options and wrong guesses

Using `--timeout` for uploads would fail a pack on a slow link with a value that suits a commit. Another HTTP client was not needed.

## Other places

- A directory's operations run on a pool, and their caller gives up after 90 s without progress, so a stalled mount fails the task, which
  moves to the next site.
- A copy fails if the node has copied nothing for 10 minutes, which covers a stalled read of its own store. Only the shared wait has a test.
- The SDK refused a custom endpoint if the host enabled FIPS or dual-stack endpoints. Both are now off explicitly.

## Cost

An upload of 4 MiB needed 70 KB/s, which was [a bug](slow_s3_link_never_stores_a_pack.md); the timeout now follows progress. Each operation changes threads once.

## Tests

`ObjectStoreTest.stalledUploadTimesOut`, `stalledFileOperationTimesOut` and `bucketIgnoresTheEndpointVariantsOfTheHost`.

# Over a slow link, no upload completed

## How it showed

Found by an independent model testing the fix of [a stalled upload](stalled_s3_upload_hangs_backup.md). Three nodes shared 0.5 MB/s to S3. In 240 s
they sent 114 MB and stored nothing.

## Cause

That fix limited an attempt to 60 s in total. Its estimate of 70 KB/s was for one upload, but a dozen shared the link, so all timed out together.

## Fix

An attempt fails only once the HTTP client has read nothing of its body for 60 s. The store makes three attempts. Reducing the concurrency after a
timeout was rejected: it discards what was sent, and still has a minimum rate.

## Other places

- A directory's reads and writes report progress every 64 KiB. An operation that waits for a thread follows the progress of the others.
- The 10-minute timeout of a copy counts the store's progress, since all copy threads may be in slow uploads. This has no test of its own.
- The shared wait compared the progress once for each timeout, so it took up to two. It now polls eight times.
- S3 downloads already had a timeout for each read of the socket.

## Limits

Progress inside the kernel is invisible. One `fsync` must end within 90 s, and what the socket or a proxy has buffered must drain within the HTTP client's
read timeout.

## Tests

`ObjectStoreTest.uploadThatMakesProgressOutlastsItsTimeout` and `fileOperationsReportProgressForEachBlock`. `stalledUploadTimesOut` is unchanged.

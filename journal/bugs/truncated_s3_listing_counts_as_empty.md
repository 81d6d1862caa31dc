# truncated_s3_listing_counts_as_empty

Also `lost_s3_listing_is_not_retried`.

**Found by** an independent model testing backups against a mock bucket that cuts connections.

**How it showed.** A response that ended after its status line counted as an empty listing. `backup delete` then removed another backup's packs, and exited with 0. One that ended before the first byte of its body failed the command at once.

**Cause.** `HttpURLConnection` takes the end of the stream for the end of the headers, and the SDK turns an empty body into a response without fields. `S3Store` took a missing continuation token for the last page.
The SDK reports a failure at the body's first byte as a plain `UncheckedIOException`, which was not classified.

**Fix.** A response must prove that it is complete, or it is retried like a lost connection.

| Response | Proof |
|---|---|
| A page of objects or versions | It has `IsTruncated`, and if that is true, the next page's token |
| An object | Its bytes match `Content-Length`, or it is chunked, in which case the HTTP client notices a missing end |
| A size | It has `Content-Length` |
| A delete without a marker, which means an unversioned bucket | A listing of that one key's versions has no marker either, or the server refuses that operation |

Every `UncheckedIOException` but the credential command's is now transient. Uploads no longer send `Expect: 100-continue`, with which the HTTP client lost the error code of an early refusal.

**Cost.** One more request for each directory that a delete cleans in an unversioned bucket. A server that sends objects with neither a length nor chunks no longer works. A refused upload sends its whole body.

**Tests.** `S3StoreTest.eachIncompletePageIsFetchedAgain` and `objectWhoseResponseEndsInsideItsHeadersIsReadAgain`.

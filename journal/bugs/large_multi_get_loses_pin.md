# large_multi_get_loses_pin

**Found by** an independent model testing the clients.

**Symptom.** A read-only transaction read 1,000 keys of 300 bytes, waited 45 s, and then got `POSITION_TOO_OLD`, with no fault.

**Cause.** A pin belongs to the connection that used it last. A request of over 256 KiB uses a second connection, which the client closes after 10 idle seconds. The node releases the pin 30 s later.

**Fix.** After such a request, `RemoteReader` sends an empty read of the pin on the main connection.

**Rejected.** Keeping the second connection open for a pin's ten minutes. It is not probed, so its next request could wait 5 s for a dead socket.

**Cost.** One more round trip to the node for each such request.

**Test.** `TransactionTest.returnsAPinToTheMainConnectionAfterALargeRequest`. The second read now succeeds on real processes.

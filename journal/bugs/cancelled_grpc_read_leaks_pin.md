# cancelled_grpc_read_leaks_pin

**Found by** the model that fixed [timed_out_reads_leak_pins](timed_out_reads_leak_pins.md), by reading.

**Symptom.** A gRPC client cancels a read-only transaction's first read. Its pin stays until the connection closes, or for 10 minutes.

**Cause.** `ResponseSink` discarded the only response with the pin's id, and `ConnectionPins` still confirmed the pin.

**Fix.** `RequestQueue` releases a new pin if its call has ended. It makes one attempt.

**Remains.** A cancellation that arrives after the node has answered: [late_cancellation_keeps_pin](late_cancellation_keeps_pin.md).

**Cost.** One release for each such read.

**Test.** `KopraServiceTest.releasesOnlyThePinThatACancelledReadCreated` fails without the fix. Not run on separate processes.

# deliveries_bypass_certificate_limit

**Found by** the model that built [certificate limits](../certificate-limits.md), by reading.

**How it showed.** A job with backlogs in many groups delayed another certificate's single message until most of those backlogs had had a turn.
On three nodes of 0.6.0, behind 200,000 deliveries, it took 9.0 s. With the fix, five such messages took 131 to 367 ms. Each is one run on a busy machine.

**Cause.** `OutboxDispatcher` served sending groups in one queue. Its congestion window and its limits of streams and senders went to whoever came first.

**Fix.** Each sender belongs to the `DeliveryShare` of the key id of its messages. The next read goes to the waiting share with the fewest deliveries in flight.
Above the limit of streams or senders, a share with under a sixteenth of the limit may add more, until all but the largest share have half of it. A certificate that is alone still gets everything.

**Rejected.**
- A reserve above the total of all shares. Concurrent listings of broadcasts exceed the limit by more than the reserve.
- Charging deliveries to `CertificateLimits`. That runs at the receiver, whose refusals shrink the sending node's one window, and so slow every certificate.
- A fixed part of the window for each certificate. It slows a broadcast on an idle node.
- One flow for each key at the receiver. It reorders a stream that has messages of two certificates, and each reordering costs a backoff.

**Not covered.** Below cluster version 3, messages have no key id. A group's backlog counts for the certificate of its first message. A sender whose entry is over 16 KiB or
off the heap, as after a failover, waits in a common share until its first listing. A receiving node takes turns between sending nodes, not between certificates.

**Cost.** Up to 25,000 more streams and senders, and one more parse of a small entry's first message for each new sender. Throughput was not measured.

**Test.** `DeliveryShareTest` fills the window, the streams and the senders in turn.

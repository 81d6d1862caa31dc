# `bench mail` could not explain its 121 violations (K1)

**Found by** the run with 40 million groups ([scale.md](scale.md)). It named 20 violations, each a delivery that arrived minutes later, and discarded the other 101.

**Cause.** The verifier waited a fixed 30 s for queued messages, and kept five examples of each kind. An independent model later saw deliveries up to 64 s late after the loss of a node, all applied once.

**Fix.** `DeliveryWait` counts the 30 s from when no node reports a queued message. A delivery that is missing then is lost, and one that is missing after 30 minutes of non-empty outboxes is reported as such. A repeated
delivery was and is a violation at once. Problems beyond the examples go to a file.

**Remains.** The 101 cannot be examined, and that run has not been repeated.

**Test.** `DeliveryWaitTest`.

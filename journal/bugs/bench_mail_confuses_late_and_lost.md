# `bench mail` could not explain its 121 violations (K1)

**Found by** the run with 40 million groups ([scale.md](../scale.md)). It named 20 violations, each a delivery that arrived minutes later, and discarded the other 101.

**Cause.** The verifier waited a fixed 30 s for queued messages, and kept five examples of each kind. An independent model later saw deliveries up to 64 s late after the loss of a node, all applied once.

**Fix.** `DeliveryWait` counts the 30 s from when no node reports a queued message. A delivery that is missing then is lost, and one that is missing after 30 minutes of non-empty outboxes is reported as such. A repeated
delivery was and is a violation at once. Problems beyond the examples go to a file.

**Remains.** The 101 cannot be examined, and that run has not been repeated at its scale. Two smaller runs on 0.5.0 lost one node under load, with `--node-memory 768` on six cores.
Neither had a failed request or a violation.

| Cluster | Groups | Transactions a second, for 90 s | Most that was live after a full collection |
|---|---|---|---|
| Five sites of one node | 200,000 | 5,000 | 59 MiB |
| Three sites of two nodes | 800,000 | 12,000 | 66 MiB |

**Test.** `DeliveryWaitTest`.

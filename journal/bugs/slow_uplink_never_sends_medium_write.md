# slow_uplink_never_sends_medium_write

**Found by** an independent model testing the clients through a proxy.

**Symptom.** At 1.5 Mbit/s a write of 250 KiB stayed `Unknown` for 30 s, while one of 300 KiB committed in 2 s.

**Cause.** The smaller request uses the main connection. The liveness probe waited behind it, so the client took each node for silent after 1 s.

**Fix.** A node sends a keepalive every 200 ms while the bytes of an unfinished frame arrive. Clients of 0.2.0 already ignore that frame and count its bytes. A longer limit in the client would have slowed every failover.

**Cost.** None.

**Test.** `ClientStreamTest.sendsKeepalivesWhileAFrameArrives`.

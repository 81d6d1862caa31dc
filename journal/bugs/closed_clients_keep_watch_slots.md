# closed_clients_keep_watch_slots

**Found by** an independent model testing the clients.

**Symptom.** An application with 30,000 polls of an hour was restarted twice. The node then refused every new watch, with no client connected.

**Cause.** A watch ends only at a commit or at its timeout, which can be 49 days.

**Fix.** At the limit, the watch that has waited longest gets "no change" and yields its slot, if it has waited for about 30 s. Removing a closed connection's watches would not cover a cancelled
stream on a live one. Without the minimum age, live watches beyond the limit would displace each other in a loop.

**Cost.** At the limit, a live poll can return before its timeout. Each watch takes about 60 bytes more.

**Test.** `WatchRegistryTest.watchThatHasWaitedLongYieldsItsSlotAtTheLimit`.

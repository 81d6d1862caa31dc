# killed_forwarder_pin_stalls_erasure

**Found by** an independent model testing erasure.

**How it showed.** A client pinned a position through a witness, which was then killed and restarted. `erase-deleted` had not ended after 240 s, and took 10 s without the pin.

**Cause.** The pin's holder shortens its life to 30 s when the forwarder reports the closed connection. A killed forwarder reports nothing, so the idle timeout of 10 minutes applied.

**Fix.** From cluster version 3, a node tells each holder every 5 s which of its connections use that holder's pins. A forwarded pin ends after 35 to 40 s without such a message or a read.
That also covers a lost notice of a close.

**Rejected,** unbuilt. Treating a peer's restart or suspicion as the close. A forwarder need not be a peer of the holder, and then sends it no heartbeats.

**Cost.** One small message every 5 s for each pair of forwarder and holder. An idle read-only transaction fails if those two are cut off from each other for that long,
or if its forwarder tracks 16,384 later pins and no other of that connection and holder.

**Test.** `ReadLimitScenarioTest.pinEndsWithTheNodeThatHasForwardedIt`. Its earlier form read the pin on another connection before the kill, which rightly kept it.
In the tester's script, `erase-deleted` now takes 27 s.

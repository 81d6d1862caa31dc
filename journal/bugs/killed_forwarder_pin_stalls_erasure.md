# killed_forwarder_pin_stalls_erasure

**Open.** No fix has been tried.

**Found by** an independent model testing erasure.

**How it showed.** A client pinned a position through a witness, which was then killed and restarted. `erase-deleted` had not ended after 240 s, and took 10 s without the pin.

**Cause,** by reading. The pin's holder shortens its life to 30 s when the forwarder reports the closed connection. A killed forwarder reports nothing, so the idle timeout of 10 minutes applies.

**A fix to try.** Treat a peer's restart, or a long suspicion, as the close of each connection that it has forwarded for.

**Test.** `ReadLimitScenarioTest.pinEndsWithTheNodeThatHasForwardedIt`, as an expected failure.

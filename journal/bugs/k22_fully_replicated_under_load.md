# k22_fully_replicated_under_load

**Verdict: not reproduced.** In two rolling restarts at 1,000 a second, the wait for "fully replicated" was 17 to 33 s after each restart, with the JVM's start.
Every sample of the controls said it, as did every sample during a tenfold surge. After two slow periods within minutes, a node still shed 38 s after the second; the documented backoff is up to 320 s.

The runs shared eight cores with other work, on a machine with a load of 29 to 120. Each figure is one run.

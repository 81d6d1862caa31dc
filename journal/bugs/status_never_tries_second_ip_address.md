# status_never_tries_second_ip_address

**Found by** an independent model testing host names.

**How it showed.** `status` reported a healthy node as unreachable while the first IP address of its name dropped packets.

**Cause.** gRPC stayed with the first address for longer than the timeout of the call, and each command starts anew.

**Fix.** The `kopra` program, which includes the nodes, turns on the Happy Eyeballs of gRPC, which tries the next address after 250 ms. That also covers an address that accepts and stays silent.

**Rejected.** A short connect timeout: one lost SYN would fail a node with a single address. Setting the properties in the client library: they apply to the whole JVM of the application, whose own `AdminClient` therefore keeps the old behavior.

**Cost.** It relies on two flags that gRPC calls experimental.

**Test.** `MultipleAddressesTest`.

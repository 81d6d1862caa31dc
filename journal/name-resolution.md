# Name resolution

**Problem.** Two nodes with a shared certificate swapped IP addresses. Their peers connected to the wrong node while the DNS records were stale. Keepalives held those connections open, so the cluster had no majority
two minutes after the records were correct. Reading the dialer showed the other cases below.

| Case | Before | Now |
|---|---|---|
| A name leads to another node | Its frames were dropped silently. An admin call acted on the wrong node | The hello has `called_address`, and an admin call its authority. The wrong node refuses both |
| A name has several addresses | Only the first was tried | `HostResolver` puts an address last if its connection ended before a hello |
| A lookup fails or hangs | No reconnection, and a client used one more thread for each attempt | The last known addresses, after at most 500 ms; one lookup at a time |
| A name moves while the old address answers | The connection stayed | A link resolves the name every 5 s, and opens a replacement before it closes the old connection |

A client is refused only if it names another member of the shard map, because a seed may be an alias or a load balancer.

| Rejected | Why |
|---|---|
| A random choice among the addresses | With one dead address of two, half of all connections would fail for ever |
| The JDK's `networkaddress.cache.stale.ttl` | It applies to the whole JVM, which a client library does not own |

**Tests.** `HostResolverTest`, `PeerNetworkTest.deliversNothingToAnotherNodeWithTheSameCertificate` and `AccessControlTest.refusesAnAdminCallForAnotherMember`. On real processes with a hosts file,
the swapped cluster was fully replicated 9 s after the update. A node rejoined with a dead first record for every name, and while its peers could resolve no name. A moved record got new connections within 12 s; that case has no unit test.

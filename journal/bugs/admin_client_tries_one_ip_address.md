# admin_client_tries_one_ip_address

**Found by** the model that fixed `status_never_tries_second_ip_address`, by reading.

**How it showed.** An application's `AdminClient` timed out on a host whose first IP address was silent.

**Cause.** The earlier fix was two experimental flags of gRPC, which only the `kopra` program could set.

**Fix.** `NodeChannel` connects to each of a host's addresses, and keeps the first channel that is ready. The flags are gone.

**Cost.** One short connection for each further address.

**Test.** `MultipleAddressesTest`, which now runs without the flags.

# first_start_oversizes_members

**Found by** an independent model testing deployments.

**How it showed.** At a new node's first start on 32 cores, each of eight members had a heap of 16 GiB and all processors.

**Cause.** `StartOptions.main` sizes the JVMs, and read the machine's processor count from a property that it only prints for those JVMs. So it sized them for one member, and they then chose eight.

**Fix.** It uses its own processor count. If it has sized for one member, for any reason, it passes on a count of 1, so that the node cannot choose more by default.

**Cost.** None.

**Test.** `StartOptionsTest`, which needs a machine with 8 GiB to tell the difference.

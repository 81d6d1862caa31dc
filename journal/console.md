# The console's data

## Problem

The console must plot throughput and latency per site. Nodes had Prometheus histograms, but only when `metrics_address`
was set, and with 14 buckets: every commit between 25 and 50 ms looks the same in them.

## Options

| Option | Verdict |
|---|---|
| Scrape `/metrics` | Not built. The port is optional, has no authentication, and is not in the shard map. |
| Each node reports its own percentiles | Not built. Percentiles of several nodes cannot be merged into a site's, and the node would choose the window. |
| Cumulative buckets in `NodeStatus` | Chosen. One atomic increment a request, 16 buckets for each power of two. The console subtracts two statuses of one incarnation, and adds nodes up. |

The page is served by the CLI and not by a node, so nodes get no further port, and the page outlives any of them.

## What the screenshots showed

The browser test passed before each of these was fixed. They were found by looking at the page during a site cut.

- **A cut-off site had the best figures.** It showed 153 requests a second at a p99 of 3.3 ms, and the cluster's throughput
  rose from about 200 to 369. Those were refusals and their retries. Failures are now counted apart.
- **The list of hottest groups was empty** at 100 transactions a second. The sampler took every 17th request and needed two
  samples in 2 s. Its period now follows the load, for about 2,000 samples a window.
- **Errors were unreadable:** "CallOptions deadline exceeded after 1.999970946s. Name resolution delay 0.000000000 seconds",
  and "StacklessClosedChannelException". The client now says that there was no answer, or that the connection was closed.
- **A working link was shown as down** between the two sites of a minority, because a node also suspects a peer that
  reports having no majority. The status now says which peers are silent.

One more was found in the code. The demo's console reaches every node directly, as an operator on a separate network would.
`kopra status` counted any running node that answered as a voter, so it would have reported a fault tolerance of 2 with a
site cut off. A node that suspects a majority of the sites no longer counts.

## Rolling restarts

SIGTERM drains a node's requests but hands over neither its leadership nor its leases. On three sites with 24 busy groups,
the slowest transaction of each group took between 0.5 and 2.1 s, and none failed. On five loopback sites under
`bench mail` at 500 transactions a second, restarting all five and then killing and replacing one failed no transaction;
p99 over those 90 s was 950 ms. Each is one run on a machine that other work had overloaded.

A stopping node could give its grants back and report itself unhealthy, which should remove most of the pause. That changes
the lease protocol, and was not tried then.

It was built before 0.1.0. In two rolling restarts of five local sites on eight vCPUs, under `kopra bench mail --groups 20000 --rate 1000`,
no request failed. The slowest took 0.6 s, and 2.1 s on a busy machine. That has not been repeated on 0.2.0.

## What the console cannot see

With its own site cut off, the page said "Unavailable" while four sites committed. It counted each node that did not answer as down,
and added up zeros for them. It said "Healthy" whenever all nodes voted, also at 104 failures a second.

| Option | Verdict |
|---|---|
| Fetch the hidden nodes' statuses through `CollectStatuses` at a node that answers | Not built. It would fill in the figures during a partial partition, and does nothing for a site that is cut off |
| Use the suspicions in the statuses that do arrive | Chosen. An unsuspected peer has just reported a majority and a working WAL. A suspicion counts only if its holder has a majority. Every other node is unknown |

Three killed sites now read "No majority reachable" too, because two sites cannot tell that from a partition.

- **31,899 lagging groups among 8,505** were mostly unread changes: every peer lists every missed accept. The status now has both counts.
- **Lost focus and clicks.** Replacing a table only when it differed did not help, because a rate changes every second. Nodes are now
  changed in place. That alone would let a focused link change its target, so the hottest groups keep their order while in use.
- **The screenshots** again showed what the tests had passed: "not fully replicated" under a figure that was unknown, and two different
  failure rates on one page.

## An unexplained failure of the browser test

At dd21a40 the test failed once, after what its duration suggests were two timeouts of 120 s, starting in the case that cuts a site off and heals it. Its log was lost. The machine also ran
another build at a raised priority. A node that sheds its shards or stays on standby would keep the page from saying "Healthy", but neither was observed: 13 further runs passed,
and so did 36 cuts of the same kind without a browser. The test is unchanged.

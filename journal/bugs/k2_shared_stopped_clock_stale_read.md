# k2_shared_stopped_clock_stale_read

## How it showed

[The design](../two-clocks.md) named it as a limit. An independent model testing the known bugs showed it with default settings: a node and a Java client
were paused together, with a library that removes the pause from their clocks, as a hypervisor can. Up to 57 current reads were stale.

## Cause

A lease counts only if it is valid by two clocks, the node's and the sender's. The node took every `sent_nanos` for a second clock, also from its own machine.

## Fix

`ClientConnection` ignores the timestamps of a client on the node's machine, so its current reads ask a majority. That includes the client of a backup task.
Read-only transactions, exact reads, reads of a minimum position and watches were stale too. All of them use a lease only through `CurrentReads`, with the same evidence.

| Sign of one machine | Covers |
|---|---|
| The remote address is loopback or one of the node's | Any client outside a container, also those of 0.2.0 |
| The client sends the node's `/proc/sys/kernel/random/boot_id` | Containers and proxies. The Java client sends it in its hello; a gRPC client can send the metadata `kopra-boot-id` |

The same mistake was in forwarding. A client may share the machine of the node to which its read is forwarded within the site, and that node used only the
client's clock. `SenderClock.convertEvidence` now takes the greater of the client's and the forwarder's measurements. Those two are on different machines, so one of them is not
on the reader's. The forwarder's interval lies within the client's, so this costs no local read.

`trust_local_clocks: true` restores the old rule. `kopra cluster` writes it into a new node's configuration: its sites share one machine, so no pause stops one
site alone, and the fault campaigns must exercise leases.

That default was withdrawn in 0.6.0. The reproduction still failed on an unmodified local cluster, and a node file copied from one carried the key into a deployment.
`cluster start` now writes the key only with `--trust-local-clocks`, which the demo and the campaigns set. `LocalClockTrust` refuses the key unless every member's address and dial address
is on loopback. For a member that is added later, the node stops trusting and reports a problem; halting instead would stop every node at once.

| Rejected | Why |
|---|---|
| Also check the wall clock | It fixes only the variant in which that clock is corrected before the first read |
| Recognize a shared kernel by `sent_nanos` being close to the node's `CLOCK_MONOTONIC` | It needs no help from the client. But machines that boot within a second of each other, as a fleet does, would lose local reads for no visible reason |

**Cost:** a client on a node's machine pays a round trip for each current read at that node: 38 ms instead of 3 in the reproduction. A backup's current reads do too. A cluster
with one site needs no lease, and pays nothing.

**What remains:** two virtual machines that stop together, and a gRPC client or a Java client of 0.2.0 in another container of the node's machine that sends `sent_nanos` with no boot id.
Neither differs from a remote client in anything that the node receives. `read_policy: quorum` excludes both.

## Tests

`LocalClockTest`, and `SenderClockTest.relayedEvidenceShowsAPauseThatOnlyTheForwardersClockHasMeasured`. On real processes without the key, none of the three variants (all clocks
stopped, a correct wall clock, no partition) gave a stale read. With the key, 57 of 58 reads were stale, so the reproduction still works.

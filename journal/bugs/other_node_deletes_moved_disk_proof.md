# other_node_deletes_moved_disk_proof

**Found by** an independent model testing restarts.

**Symptom.** Two nodes of a one-site cluster shared a host, and their directories were moved, one of them from an old copy. That node served its old rows, although a disk
that is behind its proof needs `force-start`.

**Cause.** At its first sync, a node deleted every proof of its container whose directory was absent, to free those of deleted clusters. A directory is also absent after a move,
during a restore and while its volume is unmounted. The other node then counted as rebooted.

**Fix.** The newest 1,024 such proofs are kept. Never deleting one, as the report suggests, would fill a small `/dev/shm` on a host that runs test clusters.
An age would need a clock, and a node can be down for any time.

**Cost.** Up to 4 MiB in `/dev/shm` on such a host.

**Test.** `MappedDiskProofTest.startOfAnotherNodeKeepsTheProofOfAMovedDirectory`.

The first rerun of the script still failed, on a host where nodes of the earlier build were starting, and those still delete the proof. In a mount namespace of its own, which
they leave alone, it passed twice, and failed on the earlier build.

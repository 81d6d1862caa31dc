# No commit for 25 s after a reboot of all sites: not reproduced

**The report.** After all five nodes of a five-site cluster had lost their disk proofs, nothing committed for 25 s although all were running.

**What was tried.** Five processes of 103ec60d with 768 MiB each, 4,096 shards and round trips of 30 to 90 ms, on eight shared cores. All were killed together, their proofs deleted, and all restarted.

| Load | Restart until all are `running`, in four rounds | From then to the first commit |
|---|---|---|
| None | 7.1, 8.3, 12.9 and 10.6 s | 0.4 to 1.0 s |
| 64 concurrent writers on 10,000 groups | 9.4, 9.0, 8.9 and 10.2 s | 0.4 to 0.7 s |

Most of the time passed before the processes answered. The resync took 1 to 3 s, and the position jump about a second at most.

**No cause was found, and nothing was changed.** If "running" meant the processes, the report fits the [known resync time](../start-up.md#why-a-power-loss-of-all-sites-took-so-long).
Not tried: staggered restarts, heavy load, and a reboot during a change of members. In a new case, record each node's `waiting_reason`, which tells the resync from the jump.

# The console showed guesses as facts, and had no access control

| Symptom | Cause | Fix |
|---|---|---|
| After `cluster kill d e` and a restart of c, it showed d and e as voting for 1 to 2 s | A node that has just started suspects no peer, and the console took that as a report that the peer votes | A report counts only if the peer has replied to that process |
| After `cluster kill c d e`, one refresh said that writes are accepted | The console sees a refused connection at once, and peers need 1.4 s | A node is unknown for 3 s after its last answer to the console, unless a peer suspects it |
| In a minority, the table of replicas labeled a deposed node as leader | The role came from each replica's own flag, and the summary's leader from the majority | Both use the summary's leader |
| A group's request rate was a third too low | It was the highest rate of one voter, since a forwarded request counted at two. That left out the reads that other sites served | Only the client's site counts a request, and the rates are added |
| "Failed to fetch" | The browser's text | The page names the console's address or the timeout |
| Any user of the machine could read group ids and positions | Loopback was the only protection, although the console holds an admin certificate | The printed address has a random path |

The 3 s cover the default lease duration. With leases of over 2.5 s, a refresh can still be wrong. The exact fix is the age of each peer's last reply
in the status. The list of the busiest groups adds only each node's ten busiest, so it is a lower bound; a look-up asks every voter.

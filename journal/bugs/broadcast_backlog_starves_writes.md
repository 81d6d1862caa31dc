# broadcast_backlog_starves_writes

Found by an independent model testing overload.

## How it showed

After 300 invitations to 3,000 mailboxes each, 260 of 601 unrelated writes at 20 a second failed, for as long as the backlog lasted. The nodes counted
1.2 million refusals for 0.6 million commits.

## Cause

Deliveries competed with clients' writes for the leader's `WriteWindow` on equal terms, but tens of thousands were in flight, and each retried within a second, inside the node.

## Fix

- Deliveries may take only half of a leader's window, and three quarters of a node's admitted bytes, so a client's write finds room.
- A node's deliveries in flight have a congestion window (`DispatchBudget`). It starts at 4,096, so that one broadcast to a large calendar still takes one round. A refusal by an
  overloaded node shrinks it to the other deliveries in flight, and to no less than 64. Any other response widens it by an eighth of a delivery. Errors widen it too, so that unreachable receivers
  cannot keep it small.

Afterwards the same workload had no failed write, and 6,000 refusals for 0.96 million commits (one run).

## Wrong guesses

- Reopening the window whenever no delivery was in flight. The responses of a round arrive together, so it reopened in every round, and the test had 5,808 refusals for 10,000 messages.
  It now reopens when the node has no outbox left.
- The same test then took a minute. A retry was charged the size of the outbox row, with the 130 KB of its receivers' names, so only eight could run at once. It is now charged its payload.

## Cost

One overloaded node slows a sender's deliveries to all nodes, to no fewer than 64 in flight.

## Tests

`OutboxDispatcherTest.slowsABacklogDownToWhatItsReceiversAdmit`, `WriteWindowTest.leavesHalfOfAShrunkenWindowToClients`,
`WriteMemoryScenarioTest.deliveriesLeaveAQuarterOfTheAdmittedBytesToClients`.

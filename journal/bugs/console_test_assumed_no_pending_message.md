# The console's test assumed that no message is pending at a cut

`console.test.js` cuts off the console's site under mail traffic, and expected the queue lag and the catch-up to be "unknown". It passed in one run of `.ci/run`, and timed out in the next.

The console's state in that run had one pending message, 144 s old, and one lagging replica. With a partial view the console shows "unknown" for a total of 0, and otherwise a lower bound, which is right.
So the test was wrong. It now accepts "unknown" or a positive lower bound, with the same timeout and workload.

An independent model reviewing that change found it weaker: it accepted any bound, and a run could skip the total of 0. So the test also replaces the totals in `/api/state`, and asserts the exact text of both cases.
A second review found that the server could still send any positive total. So the test compares the totals with those of the one node that answers.

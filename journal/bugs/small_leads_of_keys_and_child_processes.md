# Four leads of keys and child processes

**Found by** independent models that read the clients and the procedures. Only the first was seen on real processes; each is shown by its test.

| Effect | Fix | Test |
|---|---|---|
| `--tuple '["a",007]'` wrote the key `("a", "007")`, because Gson's default parser takes an unquoted word for a string | The strict parser | `TupleKeysTest` |
| A table `kopra` with a local index `table` shared its keys with the schema rows | The declaration is refused | `TableTest.indexWithTheKeysOfTheSchemasIsRefused` |
| In a child, each cancelled timer counted twice against the limit on reads, since the node repeats the cancellation | The count starts again before that | `SupervisedProcedureTest.countsACancelledTimerOnceInAChildProcess` |
| A signal to a node's process group ended a new exclusive child, so its healthy first call became a dead letter | After the status of SIGHUP, SIGINT or SIGTERM, the call gets one more process. Unlimited repeats would let a procedure that exits with 143 block its queue | `SupervisedProcedureTest.repeatsACallOnceWhoseOwnProcessASignalHasEnded` |

**Cost.** Unquoted strings in `--tuple`, which the manual never showed, are now a usage error.

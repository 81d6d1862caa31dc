# examples_keep_too_old_id

**Found by** a model comparing the examples with the API guide.

**Symptom.** With a wall clock behind the oldest id that its group accepts, the Python or Node example failed with `TRANSACTION_ID_TOO_OLD` on every run. The refusal was correct, and no write applied twice.

**Cause.** Both treated that code as persistent. The guide requires a client to date a new id, and later ones, from `min_transaction_time_millis`.

**Fix.** Both do so, unless an earlier copy is undecided. They advance the suggested time by the monotonic clock.

**Cost.** None.

**Test.** `examples/run` runs each again with its wall clock an hour behind, against a local cluster. Both fail without the fix.

# cli_exits_0_on_output_error

**Found by** an independent model testing the command line.

**Symptom.** `kopra scan G > file` on a full disk exited with 0, so `&& kopra group delete G` could delete the only complete copy.

**Cause.** `PrintStream` discards the exception, and every failure was taken for a closed pipe.

**Fix.** `CheckedOutput` keeps the first failure, for every command. Unless it is a broken pipe, the command prints `IO_ERROR` and exits with 1. A write that has committed keeps its 0, or a script would repeat it.

The first version recognized a broken pipe by its English text ([closed_pipe_fails_in_other_languages](closed_pipe_fails_in_other_languages.md)).

**Cost.** None.

**Test.** `BadInputTest.failsIfItsOutputCannotBeWritten`.

# closed_pipe_fails_in_other_languages

**Found by** an independent model testing the fix of [cli_exits_0_on_output_error](cli_exits_0_on_output_error.md).

**Symptom.** With German system messages, `kopra scan | head` exited with 1.

**Cause.** That fix compared the exception's text with "Broken pipe". The weakness was known and accepted as harmless, but a script with `pipefail` that worked before now stopped.

**Fix.** After a failure, `CheckedOutput` writes to a closed pipe of its own, and compares with that text. Ignoring every failure on a pipe would also hide `EAGAIN` on a non-blocking one.

**Test.** `BadInputTest.ignoresAClosedPipeInAnotherLanguage`. It shows the bug only where libc has its translations.

# locale_digits_stop_node_start

**Found by** an independent model reading the launcher; a real start in the locale `ar_EG` then showed it.

**Symptom.** No node started: `Invalid maximum heap size: -Xmx٣٤٥m`.

**Cause.** `%d` gives the digits of the default locale, and `NodeJvm` used it for the heap's options.

**Fix.** It concatenates. A search of every `%d` and `%f` found two more texts that a program reads: the process id for `kill`, and the console's
address. File names use `%x`, which has no locale. The rest are messages for people, and keep the locale's digits.
Setting the JVM's locale would have changed what procedures see.

**Cost.** None.

**Test.** `NodeJvmTest.writesTheSameOptionsInALocaleWithOtherDigits`. The signal was checked on a real cluster, and the address by reading.

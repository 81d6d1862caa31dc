# jar_copies_change_class_path

**Found by** an independent model testing the fix of [k11_child_process_runs_replaced_jar](k11_child_process_runs_replaced_jar.md).

**Symptom.** With a manifest's `Class-Path`, a directory's resources were missing, an entry that is no archive stopped the node's start, and a library with an absolute path could still be replaced under a child process.

**Cause.** `JarCopies` followed only regular files, treated libraries like the configured jars, and left the copy's manifest pointing at the originals.

**Fix.** A directory stays on the class path at its own location, and an unreadable entry is skipped with a warning. The class loader returns only resources of the paths that it was given. Removing the attribute from the copy would
break a signed jar, and putting libraries first would change which class wins.

**Test.** `ProceduresTest.keepsTheMeaningOfEachKindOfClassPathEntry`.

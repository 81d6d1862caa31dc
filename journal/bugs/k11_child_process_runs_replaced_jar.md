# k11_child_process_runs_replaced_jar

**Found by** an earlier review, which documented it. Two independent models testing procedures showed it, one with a rename and one with `cp`.

**Symptom.** After a rename over the jar, one group's log had the versions 1, 2, 1, 2: the node ran the old jar, and its children the new one. After a
`cp` over it, the node itself failed with `NoClassDefFoundError`, and 20 of 20 healthy messages became dead letters.

**Cause.** Classes load on demand from the configured path, in a child at its start and in the node at the offsets of the old file.

**Fix.** `JarCopies` copies each jar to `procedures/jars/HASH.jar` in the data directory, and the node and its children load only those. An intact copy is
kept, so a restart on a full disk needs no space, and the copies need no sync, because each start compares them with the originals. That also covers a deleted jar.

A copy breaks a manifest's relative `Class-Path`, which the report did not mention. So the jars that it names are copied too, in class path order. A hard link
would not do, since `cp` writes through it. Holding the jars in memory would not reach the children.

**Remains.** During a rolling restart, different nodes run different versions. docs/procedures.md says so.

**Cost.** One copy of the jars on disk. A node whose jars have changed needs that much free space to start.

**Tests.** `SupervisedProcedureTest.runsTheJarThatWasLoadedAtTheStart`, `ProceduresTest.copiesTheJarsOnAClassPathAndDeletesEarlierCopies`.

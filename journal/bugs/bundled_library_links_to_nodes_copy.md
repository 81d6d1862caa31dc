# A bundled library linked to the node's copy of its plugin

**Found by** a model that upgraded a local cluster with a procedure jar that bundled its libraries. No release had the bug.

**Symptom.** A jar with `slf4j-api` 1.7 and no binding worked on 0.5.0. With [child-first loading](jar_class_silently_ignored.md), each call that used a logger failed with a `LinkageError`.

**Cause.** The jar's `LoggerFactory` asked for `StaticLoggerBinder`, which only the node has. The parent loader had linked that class to the node's `ILoggerFactory`.
Any library of the node that depends on a bundled one has this conflict.

**Fix.** The procedures' loader defines the node's third-party classes again from their files, so they link to the jar's classes.
Kopra's own classes stay with the parent, so the built-in procedures are not instrumented. So do the libraries with native code, which a JVM binds to one loader.

| Option | Why not |
|---|---|
| Share `org.slf4j` with the node | It fixes one pair of libraries, and a jar with version 2 would get the node's 1.7 |
| Hide the node's libraries | A jar of 0.5.0 may use one without bundling it |

**Test.** `ChildFirstLoadingTest.linksTheNodesLibrariesToABundledOne`.

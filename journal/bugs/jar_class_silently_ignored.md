# jar_class_silently_ignored

**Symptom.** A procedure whose jar bundled its own Gson committed a value that the node's Gson had computed. A class in a `Class-Path` directory failed with a `ClassCastException`.

**Cause.** `InstrumentingClassLoader` delegated to its parent first, and cast every connection to `JarURLConnection`.

**Fix.** Classes and resources load child-first. The JDK, `io.kopra.api`, protobuf and `CancellationChecks` come from the node, because their types cross the boundary.
Child processes use the same loader. Three details follow from the order:

- The JDK is recognized by asking the platform loader, not by package names: a `javax.` prefix would also hide a jar's `javax.mail`.
- If a jar bundles a service type, the node's `META-INF/services` files for it are hidden. Their providers implement the node's copy of the type, so `ServiceLoader` would throw.
- A call's context class loader is the procedure's. Otherwise a bundled library would find the node's providers through it.

**Cost.** Bundled libraries are now instrumented, so their loops have cancellation checks. A jar that bundles `kopra-mail` replaces the built-in procedures.

**Test.** `ChildFirstLoadingTest`.

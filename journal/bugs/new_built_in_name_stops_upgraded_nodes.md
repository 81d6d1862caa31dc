# new_built_in_name_stops_upgraded_nodes

**Found by** an independent model testing the upgrade from 0.5.0.

**How it showed.** A jar had a procedure named `event.remind`. Release 0.6.0 added a built-in one with that name, and no upgraded node started.

**Cause.** The built-in procedures and those of the jars were loaded as one list, in which no name may repeat.

**Fix.** A jar's procedure replaces the built-in one with its name, and the node logs that. Its queued messages and its clients keep reaching the same code. Two procedures of jars with one name are still refused.

**Rejected.** Reserving prefixes. The names are already in use, and after a rename the queued messages would go to the built-in procedure.

**Cost.** The built-in feature that calls the replaced name does not work in such a cluster.

**Test.** `BuiltInNameTest`.

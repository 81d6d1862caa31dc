# removed_replacement_passes_removal_check

**Found by** an independent model testing the fix of [new_built_in_name_stops_upgraded_nodes](new_built_in_name_stops_upgraded_nodes.md), which caused it. No release has it.

**How it showed.** A jar had its own `event.remind`. A version without it was deployed with no `--allow-removal`, and later messages reached neither the jar's code nor the dead letters.

**Cause.** The check for removed procedures compares names, and the new version's names included the built-in one.

**Fix.** A node that loads a version for the command omits each built-in name that a jar of its active version replaces.

**Rejected.** A second list in the response. The existing check needs none.

**Cost.** With `--allow-removal`, that one command's output lacks the built-in name. `procedure list` shows it.

**Test.** `BuiltInNameTest`.

# wiped_node_uses_one_member

**Found by** the author of [moves](../moves.md), who fixed it for an ordinary admission.

**How it showed.** After `recover`, a node that returned empty with more members served all its shards in the first.

**Cause.** The admission of an invited member invited no siblings, because `add` and `replace` name those themselves. `recover` invites members too.

**Fix.** An invited member that already has shards was declared lost, and its siblings are invited.

**Test.** `MapPlannerTest.nodeThatWasDeclaredLostReturnsWithAllItsNewMembers`.

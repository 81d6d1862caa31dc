# damage_marker_race

**Found by** the model that fixed [read_error_replaces_damage_marker](read_error_replaces_damage_marker.md), by reading.

**How it showed.** One command's marker for a read error replaced another's for damage, and the next `create` cleared it.

**Cause.** Both had one name, and object stores have no common conditional write.

**Fix.** A read error has its own name, `unreadable/PACK`. A marker of 0.6.0 for a read error is still cleared. A command of 0.6.0 ignores the new one, and by default reads each pack that it reuses.

**Cost.** One more listing for each backup and delete.

**Test.** `DamageMarkerTest.damageStaysRecordedIfItIsFoundJustBeforeTheMarkerOfAReadError`.

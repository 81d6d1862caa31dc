# A read error replaced a pack's damage marker

**Found by** an independent model reading the fix of [transient read errors](transient_read_error_marks_pack_damaged.md), and shown by a test.

**How it showed.** A chunk failed its checksum in a pack that was stored as it was written. A later read error replaced that pack's marker. The next `create` found the pack's own checksum intact, removed the marker, and could reuse the damaged chunk.

**Cause.** Both kinds of marker have one name, and the last write won.

**Fix.** A read error writes a marker only if there is none. Damage always does.

**Cost.** One more read after a read error.

**Not covered.** Object stores have no common conditional write, so two commands that meet both faults in one pack within one round trip can still race. The next `verify` marks the pack again.

**Test.** `DamageMarkerTest`.

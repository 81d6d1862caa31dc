# A former lease duration set the length of outages forever

Found by an independent model testing leases. Long after `lease_duration_millis` had gone from 40,000 to 2,000, a failure that followed a restart stalled writes for 30 s.

## Cause

The node's record kept the longest duration that it had ever used, and each restart assumed a grant of that length. Joining members waited as long.

## Fix

`LongestLease` lowers the stored value once that duration has passed, by a majority's clocks. Copy sources report the current value.

The suggested rule, to lower it when the node's own earlier grants have ended, is unsafe. A joining member takes its sources' value for the grants of the member that it replaces, which
during a rolling change may still have the long setting. So the countdown runs only while every peer's latest grant is no longer than this node's own.

Cost: none in steady state. A peer that has been down since the node started delays the lowering. Test: `LeaseSettingScenarioTest`.

# rolling_upgrade_test_reuses_group_ids

**Found by** a full test run on an overloaded machine.

**How it showed.** `RollingUpgradeTest` failed with "Group run117 exists". No request had failed.

**Cause.** The prefix `run1` with group 17 and the prefix `run11` with group 7 give one id. Only a slow machine reaches twelve runs.

**Fix.** The prefix ends with a hyphen. No assertion, limit or fault has changed.

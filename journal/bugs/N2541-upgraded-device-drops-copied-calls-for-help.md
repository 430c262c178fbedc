# N2541: an upgraded device passed over 0.5.0's copies of calls for help

Status: fixed

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** A laptop on 0.5.0 fetched a call for help and dropped it. The upgraded phone's board said `has_it`.

**Cause.** N2430's fix gave the old kind of copy a new name, and its name to the new kind. The list of what a copy may hold then let only the new kind through.

**Fix.** It lets both through.

**Cost.** None.

**Test.** `groups/upgraded_device_misses_call_for_help`.

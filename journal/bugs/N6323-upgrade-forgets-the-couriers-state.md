# N6323: the upgrade from 0.7.0 forgets the courier's state

Status: partly fixed

**Found by** the tester of staff and upgrades (a model).

**How it showed.** After the upgrade, `status` in camp had no date up to which mail was complete, and none for waiting mail. The keys to 0.7.0's unopened files also stayed in the store for good. By reading, a post to a private group begins its two trips again. This came from a change after 0.7.0, made with the fix of [N4842](N4842-cut-sync-vouches-for-groups.md).

**Cause,** from reading. The setting got a new name with no migration, and only the old one listed those files.

**Fix to try.** The old keys are now erased at the first `pack`. What is left is to carry the dates over from the old setting. 0.7.0's date could be too late for a group, so it must not be copied to every mailbox. That has not been tried.

**Test.** `regressions/trials/courier/upgrade_forgets_the_couriers_trips` showed it, and needs `SWARMPOST_0_7`. No run of it since that change is recorded.

# N3363: an idle folder made a replaced monitor's key work again

Status: fixed

**Found by** the tester of the fixes (a model), on real processes. An [attempt at N1875](N1875-folder-undoes-mid-upgrade-settings.md#two-folders-that-each-decide) caused it.

**How it showed.** In an upgrade from 0.4.0, a folder asked for the status. Another replaced the key, and the directory alone was restored. After the upgrade the first folder's status put the earlier key back.

**Cause.** The directory forgot a decision whose value was no longer in force, but a folder that had been given it kept it for good.

**Fix.** The attempt was undone.

**Test.** `regressions/operator/idle_folder_revives_a_monitors_key`, which failed without that.

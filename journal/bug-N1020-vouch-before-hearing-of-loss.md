# N1020: `group vouch --wait` can exit 0 and give no word

Status: open

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** It was the admin's first command since a loss. It said `in_force`, and everybody's posts still waited, in two runs of two. After a `sync` it works.

**Cause.** N628's fix: `vouch_for_group` stores the word for the era that the device knew before it connected. The tester suggests exit 3 if `lacks_own_word` still holds after the wait. No fix has been tried.

**Test.** `regressions/groups/vouch_before_hearing_of_loss`.

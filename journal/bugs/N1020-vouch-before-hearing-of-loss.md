# N1020: `group vouch --wait` can exit 0 and give no word

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** It was the admin's first command since a loss. It said `in_force`, and everybody's posts still waited, in two runs of two. After a `sync` it works.

**Cause.** N628's fix: `vouch_for_group` stores the word for the era that the device knew before it connected.

**Fix.** A word still counts only for a loss that the device knew of, since it says that the admin has checked. `vouch_for_group` is now refused if none calls for it.
The command fetches, since only that tells of an accepted loss, and then says what happened: exit 3 if the group now asks for the word, or the word waits for an answer;
exit 4 if it knew of no loss and could not ask; "needs no word" if there is none; "queued" while the word has not left. **Cost:** a fetch, and a second run for an admin who did not sync first.

**Test.** `remembering::vouch_succeeds_only_for_a_loss_that_the_device_had_heard_of` in the tests of the worker's commands, and `regressions/groups/vouch_before_hearing_of_loss`, which was expected to fail before.

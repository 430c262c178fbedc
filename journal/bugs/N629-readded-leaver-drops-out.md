# After a loss, somebody who had left and been added again left by themselves

Status: fixed

**Found by** the tester of groups (a model). A restore took the leave and the new seat, and another admin forked the record. The member was put out, and missed all posts.

**Cause.** The fork had their old seat, which their device knew as given up, so it sent the leave again. And a lost addition was made again only for somebody whom the fork lacked.

**Fix.** A device repeats a leave only if its owner gave up the latest seat that they had. An admin gives a new seat to whoever had got one in the lost records.

**Test.** `vouching::somebody_who_left_and_was_added_again_stays_when_both_are_lost` in the simulator's tests of groups, seen to fail without the fix. On real processes: `groups/readded_leaver_drops_out`.

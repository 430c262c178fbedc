# N1021: a moved home silently drops a queued removal

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** Offline, an admin added somebody and removed them again, and the home was then moved. Only the addition was held. After `group confirm` that person was in, and read posts, in two runs of two. The reverse order leaves them out. f7eec8b does right.

**Cause.** K17's fix: `hold_inherited` judged each intent against the record alone, so the later one seemed to change nothing. Promotions and renames shared it. So did changes that another admin had overtaken, with no copy at all.

**Fix.** As a queue is judged, each wish takes what it undoes out of the questions before it (`carry_forward`). An admin's removal and new addition leave a demotion to be asked. If an addition names both members and newcomers, the members' part goes on, where it was dropped. It costs nothing.

**What was guessed wrong.** Plain `supersede` was not enough: in "add, promote, add" it put the promotion before the addition.

**Test.** `intents::a_queue_that_a_copy_holds_…` and `intents::a_queue_that_is_overtaken_…` in the simulator's tests of groups try every queue of two or three changes about one person. `a_change_that_is_made_on_a_copy_…` and `a_copy_that_holds_a_newcomers_addition_…` show the rest. All four fail without the fix. On real processes: `regressions/groups/moved_home_drops_removal`, and with `--back` the reverse.

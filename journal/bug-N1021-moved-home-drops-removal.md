# N1021: a moved home silently drops a queued removal

Status: open

**Found by** a tester (a model), who was asked to break the fixes to groups and the device.

**How it showed.** Offline, an admin added somebody and removed them again, and the home was then moved. Only the addition was held. After `group confirm` that person was in, and read posts, in two runs of two. The reverse order leaves them out. f7eec8b does right.

**Cause.** K17's fix: `hold_inherited` judges each intent against the record alone, so the later one seems to change nothing. The tester suggests superseding earlier held wishes first. Promotions and renames probably share it, and so may `review_questions`. No fix has been tried.

**Test.** `regressions/groups/moved_home_drops_removal`, and with `--back` the reverse.

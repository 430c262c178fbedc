# N6324: with a fast clock, some groups are never read by courier

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** A worker was in 30 groups, with a clock a day fast. After five trips, eight groups' posts had not come. The device still called its mail complete, and said that nothing more waited. 0.7.0 does the same.

**Cause,** from reading. `plan_reads` picks the mailboxes with the oldest dates. A link dates a mailbox by the device's clock, and a trip by a member's. So a mailbox that a trip has just read looks older than one that no trip has.

**Fix to try.** Pick the mailboxes that were asked for longest ago. That alone leaves the false date, so also distrust the device's dates once a member's time shows that its clock is ahead. No fix has been tried.

**Test.** `regressions/trials/courier/fast_clock_keeps_groups_from_their_turn` shows it.

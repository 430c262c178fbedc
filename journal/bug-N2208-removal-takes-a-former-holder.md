# N2208: a removal takes a name's former holder too

- **Found by:** the tester of this round's fixes (a model).
- **How it showed:** "Driver" was Ann and then Bob, who was renamed. Removing Bob removed Ann, who had no name by then.
- **Cause:** The fix of N2129. The list has the same claims for a corrected name as for one that has changed hands.
- **Fix:** None. The fix stays, since a lost device that reads on is worse than a member who must be added again.
- **Test:** `regressions/groups/removal_takes_a_roles_former_holder`, which is expected to fail.
- **Cost, and what is left:** A member who has a name is never removed so.

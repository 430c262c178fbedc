# N2208: a removal takes a name's former holder too

Status: fixed

- **Found by:** the tester of this round's fixes (a model).
- **How it showed:** "Driver" was Ann and then Bob, who was renamed. Removing Bob removed Ann, who had no name by then.
- **Cause:** The fix of N2129. The list has the same claims for a corrected name as for one that has changed hands.
- **Fix:** No rule can tell the two apart, so the command no longer guesses. It changes nothing, exits with 2, and names the address. The admin then gives that address too, or gives it a name.
- **Rejected:** Sparing whoever was added after they lost the name. A group that is made from another's list of members adds a lost address in just that way.
- **Test:** `regressions/groups/removal_takes_a_roles_former_holder`, which had been expected to fail, and `a_removal_reaches_a_contacts_earlier_address_…`. Each now answers the question, and has the verdict that it had.
- **Cost:** One more command in both cases.

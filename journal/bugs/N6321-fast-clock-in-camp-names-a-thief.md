# N6321: with a fast clock, mail by courier from a thief bears its owner's name

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** The reader's clock was a day fast. One trip brought word of a contact's sign-out and a text from the stolen phone. The text had the contact's name, where a right clock gives `unchecked`. It takes the first trip after a link. 0.7.0 does the same.

**Cause,** from reading. `hear_sign_out` notes the date up to which mail is complete, and a link sets that by the device's clock. `awaits_lock` then compares it with a swarm's date.

**Fix to try.** Note a place in the mailbox, or the swarm's date of the last item before the file. No date from the device may enter that comparison. No fix has been tried.

**Test.** `regressions/trials/courier/fast_clock_in_camp_names_a_thiefs_mail` shows it.

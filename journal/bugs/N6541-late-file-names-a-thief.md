# N6541: a late file shows a thief's mail under its owner's name

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** A file had word of a contact's sign-out, and then the thief's urgent text. It was opened after a later trip's file, when both had expired in the swarm. The text had the contact's name, and was not `unchecked`. This came from the fix of [N6082](N6082-late-file-is-thrown-away.md), and no release has it.

**Cause,** from reading. `hear_sign_out` doubts only mail that was saved after the date up to which mail is complete. The later file had moved that date past the thief's text.

**Fix to try.** Judge a late page from where its own read began. That must not be a date by the device's clock, or [N6321](N6321-fast-clock-in-camp-names-a-thief.md) applies here too. No fix has been tried.

**Test.** `regressions/trials/fixes/late_file_names_a_thief` shows it.

# N6541: a late file shows a thief's mail under its owner's name

Status: fixed, and never released

**Found by** a tester of the fixes (a model).

**How it showed.** A file had word of a contact's sign-out, and then the thief's urgent text. It was opened after a later trip's file, when both had expired in the swarm. The text had the contact's name, and was not `unchecked`. This came from the fix of [N6082](N6082-late-file-is-thrown-away.md), and no release has it.

**Cause,** from reading. `hear_sign_out` doubts only mail that was saved after the date up to which mail is complete. The later file had moved that date past the thief's text.

**Fix.** If a later read has overtaken a file, its word of a sign-out puts all of that person's mail in doubt until their lock has been read.

**Cost.** Their earlier mail has no name for one trip. Whether a file was overtaken goes by the device's clock, as in [N6321](N6321-fast-clock-in-camp-names-a-thief.md).

**Test.** `regressions/trials/courier/late_file_names_a_thief`, on real processes. It has no simulated test yet.

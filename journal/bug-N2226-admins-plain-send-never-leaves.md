# N2226: while an admin cannot read, a plain `send` gets no post out

Status: gone while that part of the fix of N1854 is held back

**Found by** the second tester of the fixes (a model).

**How it shows.** With the read guards down, each post stays queued, even an urgent one.

**Cause.** The fix of N1854 counts its 10 s in memory, and the command ends after 4.

**A fix to try.** Count from when the post was queued and first had a link.

**Test.** `regressions/operator/admins_plain_send_never_leaves`.

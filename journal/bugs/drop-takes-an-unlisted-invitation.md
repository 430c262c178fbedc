# A drop took an invitation before its group was on the list

**Problem.** A record of clients under load showed a second device that got no post of a group, with exit code 0. The first had fetched the invitation and dropped it while full disks refused the list's write.
`regressions/groups/drop_takes_unlisted_invitation.py` repeats that. Timers and admins' words also come as mail, and after a drop are only on the list.

**Options.**

- Stop the drop just before the letter. That frees more, but each fact would need its letter's number, and so a new stored format. Not built.
- Wait while the list is behind. That misses an invitation whose group's record has not come, since it is no fact yet. It also waits for names and blocks, which no mail brings. Not built.
- Chosen: wait while an invitation is being tried, or the list lacks a group, word or timer. It is checked before each request, since mail may come meanwhile. If the list's write is refused, `drop` exits with 3 and says why.

**No deadlock.** The list is a record in another mailbox, under no quota, and a drop frees no disk. With nothing to wait for, a drop makes the same requests and draws as before.

**Left.** A drop does not wait for an invitation that the worker has yet to join, or whose group's record is lost or unreadable, nor for a stranger's timer. None of these goes on the list, and a stranger could stop every drop with one. Such an invitation is unanswered, so its sender repeats it.

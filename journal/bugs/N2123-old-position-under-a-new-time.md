# N2123: a board showed an old position under a new time

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker asked two callers for help, moved, and gave the command again. One board kept the first position, dated by the second command. If only the first caller had been given a position, the new one went to the other.

**Cause.** The command line took the call that was made last for the ones that were answered last. And N1840's fix sent each other caller their old details again, with a new time, because a shared time was all that tied calls together for "safe".

**Fix.** The device records which calls its last answer was meant for, and the choice is made in the answer's own transaction. Old details are not sent again. Taking back one call for help takes back all, whatever their times.

**Test.** `a_new_note_goes_to_those_last_answered_and_an_old_one_keeps_its_time`, in the simulator's `staff` tests. On real processes: `groups/new_position_misses_a_caller`, which fails without the fix.

**Cost, and what is left.** One more setting. It is not copied to other devices, which pick the one call with the latest answer, and prefer one with details. Taking all calls with the latest time was weighed: it would send a position to callers whom a bare call for help had only spread to.

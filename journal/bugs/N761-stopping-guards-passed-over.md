# A clean restart of its guards left a follower deaf for 20 s

Status: fixed

**Found** by the simulator, in seeds 31001 and 36866. Both read guards stopped cleanly, and were back in a tenth of a second.

**Cause.** The first sent the follower away, and the second turned it away as it came. Each then counted as a guard of no use, which is passed over for 20 s. A stopping guard also asked for 5 s, which is all that a follower has.

**Fix.** A guard that has said when to come back is passed over for that long and no longer. One that is stopping asks for 2 s.

**Cost.** A full guard is tried again after the 5 s that it asks for, and not after 20. Such dials still grow further apart.

**Test.** `five_seconds::its_guards_stop_cleanly_together_and_return` in the simulator, which took 20.2 s without the fix.

# After `new-history`, a swarm with full disks served no reads

Status: fixed

**Found by** a tester (a model), who was asked to break the fix for N1802. That fix caused it.

**How it showed.** None of four readers got saved mail. After a first fix, two or three did.

**Causes.** There were two.

1. Reads waited for the entry that says that the locks are back. The first fix let it use the reserve file, but it could stand behind mail that the full disks had refused.
2. A full member counted that refused mail when it was asked where its log ends. After the election that `new-history` causes, the mail looked as if it might be committed, and held up its reader.

**Fix.** Members that are short of room borrow the directory's deposits in memory, and need no entry. A full member reports only what it has written.
The second cause showed only once the first was fixed, and needs no `new-history`: any election would do.

Spending the reserve on the refused mail was rejected on paper. Up to 8 MiB may wait, and the reserve must last for votes.

**Cost.** With full disks, a lock that is only in a mirror's later backup comes back once there is room. After `accept-loss`, reads still need the entry, but so does the refill need room.

**Tests.** `regressions/known/full_disks_never_settle_locks`, `a_shard_takes_deposits_that_come_late_…` in the simulator, and `an_entry_that_three_full_disks_have_refused_…` in `swarmpost-replica`.

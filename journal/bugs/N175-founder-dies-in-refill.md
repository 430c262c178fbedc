# A founder's death during the refill lost mail that a running survivor had

Status: fixed

**Found by** the second tester of the operator's tools (a model). After `accept-loss`, one of two survivors died while the new members were being filled. No command revived its shards, and the other survivor had their mail in `set-aside`.

**Cause.** The founder is the only voter, so this was the mid-move bug (N57). With that fixed the shards went on from a part-filled copy, since a survivor sets its whole log aside at the founder's first word, and a copy of a later history always counted as the better.

**Fix.** `salvage/fallback.rs`: a member whose filling has stopped for good, short of where the history began, or that has no copy and no leader, looks at its set-aside logs and takes back one that reaches further. That log is superseded, so it can only be a founder's. Until it has looked, the copy reports itself as being opened, and the directory waits. Logs are compared by term and index, and a part-filled copy no longer displaces a superseded one.

**Cost.** If the founder returns after all, that member's refill starts again.

**Test.** `a_survivor_takes_its_log_back_if_the_founder_dies_before_it_is_refilled`, in `swarmpost-sim/tests/directory_recovery.rs`, before and after the refill's first part. The first version of the fix waited 5 s for a leader where there was no copy, and an acceptance in that time began the shard empty; it now looks as soon as a node is declared lost.

# Saved mail expired while full disks kept everyone from reading it

Status: fixed

**Found by** the tester who checks records (a model), on real processes.

**How it showed.** Two disks were full, a third member died, and the other two restarted one at a time. Every fetch exited 5. When the disks got room, 14 and 18 of 24 readers lost a saved text, unread.

**Cause.** A shard's clock ran whenever the shard had a leader. Full disks vote out of their reserve file and answer heartbeats, so they elect and keep a leader that can commit nothing.
The leader's own copy of the clock never stopped within a term, so hung disks aged mail too. By the code, so did a ledger that damage held up.

**Fix.** One function, `Shard::keep_time`, runs and stops both clocks. Time counts only while the member's ledger is in step, and its copy is current, has committed an entry of the present term, and has not waited 2 s in vain for another.

**Cost.** Elections, and commits that stall for over 2 s, no longer count. Mail lives that much longer.

**Tests.** `time_does_not_count_while_full_disks_…` and `time_does_not_count_while_hung_disks_…`, in `swarmpost-member`. Both lose mail without the fix. The held-up ledger has no test.

**What failed.** The first of these passed without the fix at first. The test's members had no reserve file, so the full ones could not vote, and no leader was elected.
A first fix stopped the clock only while disks were full and nothing of the term was committed. That left out hung disks. Its test, `time_for_which_full_disks_…`, stays in the simulator.
With the tester's script and its control, none of 24 readers now loses a text.

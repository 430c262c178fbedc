# N981: K23's fix kept an idle follower from resting

Status: fixed

**Found by** `an_idle_follower_rests_and_still_sends_what_another_process_queues`, which counted 78 to 242 wake-ups in 10 s, against a limit of 50.

**Cause.** Each look for a stopped command read `/proc/locks`, which sleeps for every page of it on a machine with many locks.

**Fix.** Only the open files of stopped commands are read.

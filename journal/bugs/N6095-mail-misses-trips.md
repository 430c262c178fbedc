# N6095: some mail missed trips without a word

Status: two of its four cases are fixed, and two are open

**Found by** the tester of the courier (a model).

**How it showed.** A file with `--id` took two trips, and held up the files behind it. With 20 new groups, a contact's mail stayed nameless for four trips. A trip brought at most 32 waiting files, whatever its size. The first reply after the other side had set a timer took two trips.

**Cause.** A labelled file first asked its swarm what that had. Groups took all eight reads for records, ahead of locks. A read names at most 32 ranges of parts. And mail under somebody's timer waits for a look at their lock.

**Fix.** A first delivery skips its question by courier. Locks get reads before groups, and records may use idle reads.

**What is open.** More ranges do not fit in a read's 2,048 bytes, beside its proof. The member would have to take a request for all the parts of the heads after some number. The reply under a new timer still waits a trip: sending it at once could apply a thief's timer, and asking for the lock when the timer arrives would tie its setter to this mailbox. The manual states both.

**Test.** `courier::room::a_file_with_a_label_…` and `courier::leaving::twenty_new_groups_…`. The open cases are shown by `size_brings_no_more_photos` and `timer_holds_urgent_mail` in `regressions/trials/courier/`.

# N1841: signing a phone out hid its saved call for help

Status: fixed

**Found by** the tester of staff (a model), on real processes.

**How it showed.** A caller who heard of the sign-out before the reply had the person as silent.

**Cause.** A reply needed the word of its sender's newest key, whenever it was saved. Only the device that stays can claim its own.

**Fix.** A reply is judged as chat is, by the time at which its swarm saved it and the dates of its sender's lock. Until those have come it waits in `mail.db`, and the board is `incomplete`. A call for help does not wait for a lock that is merely being read.

**Test.** `a_lost_phones_call_for_help_counts_after_its_sign_out_and_its_later_word_does_not`, in the simulator's `staff` tests.

**Cost, and what is left.** `mail.db` is version 8. The caller fetches the lock of each such person who has replied. A backup lacks replies that still wait. Other notices, such as a leave, are still judged when fetched.

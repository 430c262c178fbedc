# N2131: a signed-out phone's call for help was saved, and then discarded

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** The phone had not heard of the sign-out. `need-help --wait` exited with 0, and the board said `has_it`.

**Cause.** A reply that was saved after its device's sign-out was dropped once the lock's dates were known. But a thief can be the one who signs out.

**Fix.** Such a call for help is kept apart, and listed with a remark unless that person has another. So it cannot replace a true note or position, in whatever order they come. A revoked person's reply that came while their lock was being read was dropped in the same place, and is now judged as any other of theirs.

**Test.** `a_signed_out_devices_call_for_help_is_listed_with_a_remark_and_gives_way_to_a_true_one`, in the simulator's `staff` tests. On real processes: `groups/signed_out_call_for_help_vanishes`, which fails without the fix.

**Cost, and what is left.** A thief can put a marked call for help on a board, and "safe" only adds a remark to it. It is in no backup or copy, so the caller's other devices have it only if they fetch it.

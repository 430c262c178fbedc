# N2434: a thief's timer reached a new device through the list

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** A signed-out phone set a timer. Its reader fetched that, dropped it, and answered from a newly linked device. The answer was erased on both sides.

**Cause.** The list had the timer without the letter that brought it, so the new device had nothing to check or undo. N2202's fix covered only backups.

**Fix.** The list has a fact with those letters' IDs, times and endorsing keys. A device takes it before it writes or receives under a timer whose letter it has not had. The key is now kept as it came. A backup had it only once its sender was known to have moved to it, so by reading, a restored device would have undone the true owner's timer.

**Rejected.** Listing a timer only once it is checked. Until then another device's mail would stay for good.

**Cost.** One more fact for each conversation whose timer came by mail. It outlasts the conversation, and so leaves out that person's address.

**Tests.** `a_new_device_tells_a_thiefs_timer_from_the_owners_though_their_letters_are_dropped`.

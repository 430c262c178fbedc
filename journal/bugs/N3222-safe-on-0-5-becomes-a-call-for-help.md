# N3222: after an upgrade, a last "safe" turned into a call for help

Status: fixed

**Found by** the tester of clients (a model), on real processes. On 0.5.0 a worker with two devices asked for help in one call, and said "safe" to the next. Once a device was upgraded, the second board said `needs help`.

**Cause.** [N3020](N3020-need-misses-call-answered-elsewhere.md)'s fix spreads a standing call for help to each recent "safe" that did not end it. On 0.5.0 a "safe" ended none in another call.

**Fix.** It does not spread to a "safe" that may be from 0.5.0 and is dated later. Such an answer is known by a turn of 0, since answers now count their turns from 1. Every release only compares turns, and the size is the same.
Going by the dates alone would let one wrong clock hide a call for help for good. A mark in an answer's random name would be wrong now and then.

**Cost.** Where a call was first answered before the upgrade, the clocks do decide whether a call for help spreads late to it.

**Test.** `groups/safe_on_last_release_becomes_a_call_for_help`, the tester's script, which was wrong without the fix.

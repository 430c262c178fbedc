# N2540: a newly linked device counted a signed-out thief's "safe"

Status: fixed

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** The caller dropped their mail and linked a phone. Its board said `safe`, and the laptop's `needs_help`.

**Cause.** Since N2430's fix, a copy has a person's replies as they came, but it lacked their moves, by which those are weighed. The seeded test missed it, since its people are all in the book.

**Fix.** The moves go with the replies. The other device reads the lock, and no reply ends a call for help until it has.

**Cost.** A few more bytes in such a copy.

**Test.** `groups/thiefs_safe_counts_on_other_device`.

# N2960: a log that could not be read for a moment let its node retire

Status: fixed

**Found by** a reader of the code (a model), and shown on real processes. A member returned after a restore of every other node, and three of its set-aside logs gave I/O errors. `retire` barred it, and 8 of 24 saved texts never came.

**Cause.** A log rests for a minute after an error, and [N2444](N2444-retire-cuts-a-hand-over-short.md)'s fix did not count it meanwhile. A folder that could not be listed counted as empty.

**Fix.** Every unmarked log counts, and so does such a folder. A log that is damaged for good is marked, as before.

**Cost.** A node whose disk never recovers must be evicted.

**Guessed wrong.** The lead blamed the directory, which passes over unreadable copies. But a report calls a copy unreadable only if it can never be opened.
The first script used `accept-loss`, and passed without the fix: after that, such a log is reported as a copy from before the loss.

**Test.** `regressions/operator/unreadable_log_ends_a_retirement`, which failed without the fix.

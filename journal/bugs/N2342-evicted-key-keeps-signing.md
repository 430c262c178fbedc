# N2342: a stalled retirement keeps an evicted key signing

Status: fixed

**Found by** a reader of the code (a model), and shown in a unit test. Of three signers, one was retiring with no working replacement, and another was evicted.

**Cause.** The next signers left out both. One key is too few, so there was no handover.

**Fix.** The retiring node goes on signing until it is replaced.

**Cost.** None.

**Test.** `a_stalled_retirement_keeps_no_evicted_key_signing` in `swarmpost-directory`, which failed without the fix.

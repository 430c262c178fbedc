# N2302: a second revocation kept the first one's date

Status: fixed

**Found by** the seeded test of boards, once another change had shifted its draws.

**How it showed.** Somebody was revoked, reinstated and revoked again between two syncs of a caller. That caller's board showed another answer than their other devices did.

**Cause.** A device read a lock's dates only when the book showed somebody newly out. Here they were out both times, so what they wrote in between still counted as written after a revocation.

**Fix.** Any new ruling on somebody who is revoked has their lock read.

**Test.** `boards::random_answers_and_seizures_…`, whose seed 5 failed without the fix.

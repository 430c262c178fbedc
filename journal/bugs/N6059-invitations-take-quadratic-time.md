# N6059: inviting a large group took quadratic time

Status: fixed

**Found by** the tester of sizes (a model).

**How it showed.** An invitation cost about 4 ms of CPU among 2,000, and about 30 ms among 40,000.

**Cause.** After each invitation the device counted all that waited, to learn whether there were over 200.

**Fix.** The count stops at 201, and is not made for a colleague. The tester's script then measured 1.8 and 1.9 ms, in one run on a busy machine.

**Guessed wrong.** The sort of the waiting notices was suspected too, but an index already served it.

**Test.** None in CI, since only its time was wrong.

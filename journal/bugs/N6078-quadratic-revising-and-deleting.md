# N6078: revising one ID, and deleting files of one size, took quadratic time

Status: fixed

**Found by** the tester of sizes (a model).

**How it showed.** A batch of 1,000 corrections after 1,000 others took a minute. Deleting 1,000 files of 25 kB read 12 GB.

**Cause.** Each correction opened every earlier version, to learn its urgency and timer, and rewrote the whole list of them. Each deleted message was compared with every file of its size.

**Fix.** A version inherits from the first and the latest eight, since each of those has inherited from the rest. All but the latest revisions are put by in blocks. Files are hashed once, and compared only with a message of that hash.

**What was guessed wrong.** Dropping old revisions would have been simpler, but a thief could then have buried the owner's last correction under enough of their own.

**Test.** `tests::many_revisions` in `swarmpost-mail`, `revising::a_thiefs_many_corrections_…`, and the two scripts in `regressions/trials/sizes`.

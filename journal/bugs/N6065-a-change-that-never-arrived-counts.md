# N6065: a change that never arrived was shown as done, and repeating it sent nothing

Status: fixed

**Found by** the testers of letters, of the courier and of the web app (a model).

**How it showed.** A withdrawal or a "Got it" had expired, was blocked or refused, was cancelled after an attempt, or came unsent from a backup. Its author saw it as done. `group move-posts` also moved a withdrawal away from its post.

**Cause.** Four places each had their own test of whether a letter had left, and each command trusted it.

**Fix.** One function, `Tx::reach_of`, says how far a letter has come. A change shows only while it is on its way or saved. One that may have left still stops the old words from going again, even once it is deleted. `withdraw`, `correct` and `got-it` write a new letter unless one is in the outbox, and a reader keeps no line for one that changes nothing. A revision moves to another group only with its post.

**Cost.** A repeated command stores a small letter. `withdraw` and `got-it` then answer with a new row.

**What was guessed wrong.** Sending the old letter again does not pass a block, since the swarm stores no repeat.

**Test.** `revising::` in the simulator's tests of staff.

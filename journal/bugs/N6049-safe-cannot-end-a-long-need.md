# N6049: "safe" could not end a call for help that had been updated many times

Status: fixed

**Found by** the tester of sizes (a model).

**How it showed.** After 32 updates without a link, or about 100 with one, the board kept the oldest note and no "safe" ended it.

**Cause.** An answer names only the last 31 before it, so the one that the caller held dropped out. With a link the caller had the whole chain, but dropped a link of it to stay within 64 replies.

**Fix.** From 16 names on, a device counts its answers' names up with their turns, and the last of such a run stands for all of it. One device thus never forgets an answer. Two that take turns still can, so the caller also keeps any reply without which an earlier one would stand again.

**Cost.** After 16 answers to one call, a copy of the device's folder goes on with the same run. Its "safe" can then end a call for help that it never saw, until the person is revoked.

**What was guessed wrong.** One name for each device would have had that weakness from the first answer. Forgetting the names of unsent answers fails when an acknowledgment was lost.

**What is left.** Two devices that take 16 turns each while the caller gets none of those answers can still open a gap. The board then keeps the call for help.

**Test.** `calls_for_help::safe_ends_a_call_for_help_…` (two tests).

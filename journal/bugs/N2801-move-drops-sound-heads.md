# N2801: a move dropped a text that four members could still read

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The fix of [K21](K21-damaged-everywhere.md) caused it.

**How it showed.** An entry was damaged in all five logs, and in one member's file of heads. After a move, its mailbox could not be read.

**Cause.** Every new member took that member's index, which silently lacked the head.

**Fix.** A member that lacks such a head asks every other peer once, and merges what they have. A peer that is busy says so, and is waited for.

**Cost.** Up to one more transfer for each peer.

**Test.** `known/move_drops_the_sound_heads`.

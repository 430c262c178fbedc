# Each restart of a leader put expiry off by up to 20 minutes

Status: fixed, unless all members stop together

**Found by** the tester who checks records (a model), on real processes.

**How it showed.** Three rolling restarts, 8 minutes apart, moved a file's expiry by 24.9 minutes.

**Cause.** A member that starts sets its clock by the last stamp, and a quiet shard stamps every 19.7 minutes. The lead soon goes back to that member. A new member's clock starts in the same way, so moves did it too.

**Fix.** The leader stamps when a voter connects, and while the shard moves, if the last stamp is 30 s old. A stamp before each handover was rejected on paper: it does nothing for a follower that restarts and later wins an election.

**Cost.** One small entry for each shard with mail at each such return, and one or two a minute during a move. A restart can still cost 30 s.

**What is left.** If all members stop together, no clock is left to ask. Bounding that more tightly takes more fsyncs in every idle shard, and the error only lengthens a message's life.

**Test.** `rolling_restarts_and_moves_do_not_put_expiry_off`, in `swarmpost-member`, fails without the fix.
The tester's script now shows a move of 0.1 minutes.

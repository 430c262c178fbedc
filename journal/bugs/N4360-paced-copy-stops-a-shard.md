# N4360: a paced copy kept a shard from taking mail

Status: fixed

**Found by** reading the code, after a send of 6 MB in the web app's tests was refused with `NoQuorum` for 60 s on a loaded machine. That run was not traced, so this may or may not be its cause.

**Cause.** A voter's copy left the pace only when proposals had waited for half a second. But a leader that needs a member who is still being sent a copy takes no proposals, so none waited.
On a slow disk the copy then ran at 0.35 MB/s, and every send was refused meanwhile. The earlier test proposed before the leader had noticed its loss.
Two more ways were found beside it. Copies to one node share a window, lowest shard first, so the awaited copy could wait for all of another shard's. And the first members of a new history were paced, though it takes no mail without them.

**Fix.** One question decides all three: whether the shard saves mail. If it does not, its copies go first, and no disk's pace holds them.

**Tests.** `a_voter_is_not_held_to_the_pace_while_…` and `a_copy_that_mail_is_waiting_for_…` in the replica. The case of a new history has no test of its own.

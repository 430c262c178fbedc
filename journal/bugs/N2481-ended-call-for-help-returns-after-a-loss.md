# N2481: an ended call for help came back after a loss

Status: fixed

**Found by** the record of an organisation's day, on real processes.

**How it showed.** A worker asked for help, signed other devices out, and said "safe". After a swarm's loss, the board said `needs_help` again.

**Cause.** Her device sent the lost replies again, byte for byte. The call for help was now saved after the sign-out, without the new key. N2131's fix listed it as a signed-out device's, which no "safe" could end. The first guess was that "safe" stopped counting while her lock was read.

**Fix.** That of [N2430](N2430-thief-replaces-a-true-position.md). A reply keeps its first date, and a true "safe" ends any call for help that it knew of.

**Cost.** None.

**Test.** `groups/ended_call_for_help_returns_after_a_loss`, and `a_call_for_help_that_is_sent_again_after_a_sign_out_and_a_loss_stays_ended`, in the simulator's `staff` tests.

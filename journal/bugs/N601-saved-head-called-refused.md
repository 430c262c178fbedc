# N601: a message that its swarm had acknowledged was called `refused`

Status: fixed

**Found by** the tester of the core (a model). [K19's fix](K19-lying-guard-delivers-refused.md) caused it.

**How it showed.** Two texts left in one batch for a mailbox with room for the first. The swarm lost its quorum just after it had answered. The first was read, its sender called it `refused`, and `cancel` gave no warning.

**Cause.** After a refusal the onion goes again by its spare route, on the guess that this brings the same answer. The first answer was thrown away, with what it had saved.

**Fix.** That is marked saved at once, and the spare's answer settles only the rest. A first version waited for the spare to mark it, and the simulator refused an outcome that came with no member's reply.

**Tests.** `liars::the_saved_start_of_a_batch_is_not_refused_…` in the simulator, and `regressions/known/saved_head_called_refused`.

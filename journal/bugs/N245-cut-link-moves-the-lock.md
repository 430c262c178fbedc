# N245: two followers on a link that kept being cut took the upload from each other

Status: fixed

**Found by** the tester of the fixes to links and processes (a model), in the fix for K23.

**How it showed.** With the link up for 5 s in 15, the lock changed hands four to seven times during one upload. Each takeover gives up what is in flight.

**Cause.** Whichever got its link back first found the holder silent.

**Fix.** A process that took the lock, and had it taken back, knows that the other is alive. From then on it waits a minute for an answer.

**Cost.** If the other is then suspended, that process takes over after a minute. Any new command still does so in seconds.

**Tests.** `two_on_a_link_that_keeps_being_cut_do_not_take_it_in_turns`, and `regressions/links/cut_link_moves_the_lock`.

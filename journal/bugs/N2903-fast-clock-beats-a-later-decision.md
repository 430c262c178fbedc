# N2903: a timer or block from a fast clock beat a later one on another device

Status: partly fixed

**Found by** a reader (a model), in the code. [N1823](N1823-fast-clock-freezes-timer.md) had it as a cost.

**How it showed.** In the simulator, a laptop that was three days fast set a timer and synced. The phone then turned it off, and after its next sync the timer was on again.

**Cause.** Clocks order decisions that were made in ignorance of each other. The command checked its name by the flag, and so stayed ignorant.

**Fix.** `timer`, `contact block`, `contact unblock` and `group leave` check a name by the list. Each goes on to write it, so that read shows a swarm nothing more.

**Cost.** They wait briefly for the list's swarm, and no longer for the flag's.

**What is left.** A decision that is made with no link, by an address, on the page, or about a contact's name. So is the choice between two applicants whom two of a registrar's devices have admitted by one invite.
With no link, no fix is possible: a fast clock's earlier decision has the same bytes as a true clock's later one. For the other cases none was tried.

**Tests.** `flags::a_command_that_has_checked_its_name_…`, and `flags::open_n2903_…`, which leaves the read out and is expected to fail.

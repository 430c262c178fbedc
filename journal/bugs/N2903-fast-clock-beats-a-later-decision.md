# N2903: a timer or block from a fast clock beat a later one on another device

Status: fixed, but for a limit

**Found by** a reader (a model), in the code. [N1823](N1823-fast-clock-freezes-timer.md) had it as a cost.

**How it showed.** In the simulator, a laptop that was three days fast set a timer and synced. The phone then turned it off, and after its next sync the timer was on again.

**Cause.** Clocks order decisions that were made in ignorance of each other. The command checked its name by the flag, and so stayed ignorant.

**Fix.** `timer`, `contact block`, `contact unblock` and `group leave` check a name by the list. Each goes on to write it, so that read shows a swarm nothing more.

**Cost.** They wait briefly for the list's swarm, and no longer for the flag's.

**The rest.** That left a decision that is made with no link, by an address, on the page, or about a contact's name. We had called the first of those impossible, wrongly. [Wrong clocks](../decisions/groups/wrong-clocks.md) has the fix, its limit and its tests.
Two applicants whom two of a registrar's devices have admitted by one invite are still ordered by those devices' clocks. Both held the invite, so neither choice is wrong.

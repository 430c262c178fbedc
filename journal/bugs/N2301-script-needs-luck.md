# N2301: a script needed luck to reach a verdict

Status: fixed

**Found by** CI, in which `groups/readded_fetch_says_nothing_new` failed once under load. Its output was not kept, so this is the likely cause, and not a proven one.

**Cause.** The script wanted at least one of 32 fetches to succeed, to show that the other swarm serves. A right fetch succeeds only if the mailbox, the list and the group are all there, which is one in eight.
Two runs had 3 and 4. None succeeds in one run of 70, whatever the load.

**Fix.** If none does, workers with no group show it. The verdict is as it was.

**Test.** That script.

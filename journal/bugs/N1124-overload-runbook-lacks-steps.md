# N1124: steps of the runbook for overload did not do what they said

Status: fixed

**Found by** the tester of links (a model), following it.

**How it showed.** Admitting a few storage nodes moved no shard. Retiring one busy guard was refused in the smallest network. There was no step for a directory node, or for a flood.

**Fix.** The runbook now says how many storage nodes it takes, has a guard's replacement admitted first, and has the two missing steps.

**Test.** None of its own: the system did what its other pages say. The new steps have not been run under real overload.

# N6102: the status said more than it knew

Status: fixed

**Found by** the tester of the pages (a model).

**How it showed.** The status was Healthy while no send guard answered at its public address. With every node down, the page said that mail flows. With one site of three down, it said that the loss of another "would stop nothing". Without a leader, dead nodes were "silent for 0s". Of three duties that were short of relays, it named one.

**Cause.** The directory tries only the addresses that nodes use. The page's words for a silent directory were fixed. Sites were judged with absent nodes counted, so that a restart changes no verdict. A node that does not lead has listened only for the length of its survey.

**Fix.**

- The status and the monitor try the guards at their addresses for workers, until one of each duty proves its key. They use a call under a throwaway key, which needs no pass and takes no place in a crowded guard's line. After 2 s they dial as a worker does too, since UDP alone is enough.
- If one duty answers and the other does not, the status is Failing. If neither answers it is Degraded, because the operator's machine may be at fault. `fleet apply` does not wait for this finding, since a restart may be what mends the address.
- The table of sites counts the nodes that are down. Two notes name a site that is down, and the sites that cannot be spared meanwhile. The verdict still ignores a restart.
- The page has the time of its look. Without an answer it says that it cannot tell whether mail moves, and lists the directory's nodes.
- A silence that nobody has timed is not given a length, and every duty that is short is named.

**Cost.** A status makes two more calls, and takes 10 s longer when a duty's guards are silent. The operator's machine must reach the guards' public addresses, as it must for `check`.

**What is left.** The status sees the guards from the operator's machine only, so it misses a firewall that lets that machine in and workers not.

**Test.** `operator::guards`, and `tests::outages` in the directory's crate.

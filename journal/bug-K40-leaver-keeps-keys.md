# A leaver's keys work until an admin connects

Status: open

**Found by** an earlier issue and the documents' caveats. After `group leave --wait`, a copy of the leaver's home reads new posts, and no poster is
told. An admin who stepped down can sign records meanwhile.

**Cause.** Only an admin can make a record, and a new key must be sealed for everybody but the leaver. The tree's keys are all symmetric, and a member
holds only those on their own way to the root. So whatever a leaver or another member could seal for the rest, a copy of the leaver's home opens too.

**What was weighed.** Holding posts until an admin connects closes the hole, but lets one leave stop a large group for days, and lets any member do so
at will. A spare record, sealed in advance for each possible leaver, must be made again at every change: 20,000 of them in a large group. Public keys
in the tree would let any member make the new key, but the swarm would have to take records from members, who could then put anybody out. That is a
new protocol, and it was not tried.

**Test.** `known/k35c_leaver_reads_on`, which is expected to fail.

`standing::open_k40_…`, in the simulator's tests of groups, shows what is open, and is expected to fail.

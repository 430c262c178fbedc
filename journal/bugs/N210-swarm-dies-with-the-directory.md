# With most of the directory gone, a reboot locked a swarm's mail away

Status: fixed

**Found by** a tester (a model), who was asked to break [the fix for former members](K2-former-members-acknowledge.md). That fix caused it.

**How it showed.** Two of three directory hosts were destroyed, and mail went on. After a reboot of a swarm's five sound members, no command brought its mail back.

**Cause.** They waited for a majority of the signers, which could never answer.

**Fix.** A directory node without a leader already takes `declare-lost` for its fellows. It now passes that on with its answer, and the signers that are left suffice.
It must be the operator's word: from inside, a directory that is gone looks like one behind a partition. The command still exits 4, since nothing can be signed.
That node forgets it when it restarts.

**With no directory node left** such a swarm at first stayed down. Now the command finds the fleet's newest map, and if it has named all of that map's signers, tells each storage node.
That counts as their answer, for the members that are running then. Nothing is stored, so the operator repeats it after another such reboot. Three old disks are then not noticed, since the record of progress went with the directory.

**Tests.** `a_rebooted_swarm_outlives_the_whole_directory_…` in `swarmpost/tests/hosting`, and `a_swarm_outlives_most_of_the_directory_once_the_operator_has_declared_that_lost`, in the simulator's schedules.

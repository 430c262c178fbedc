# N656: two dead hosts and one reboot locked a swarm's mail away

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** Two hosts were destroyed, each with a directory node and a member. Mail went on until a third member rebooted. The swarm then waited for the two to be declared lost, which nobody was left to sign.

**Cause.** [N210's fix](N210-swarm-dies-with-the-directory.md) passed on the operator's word about signers only.

**Fix.** If `declare-lost` fails, and names so many signers that no majority is left, it tells each storage node which members it has named. They count as lost there until they connect, or a new map comes.
Passing that through the directory node that is left was considered. A member stops asking it once the map is confirmed, and there may be none left.

**Cost.** Nothing is stored, so the operator repeats the command after each such reboot. Nodes of 0.3.0 ignore it.

**Tests.** `a_swarm_outlives_two_members_and_most_of_the_directory_…` in `swarmpost/tests/hosting`, and `regressions/operator/two_shared_hosts_gone`.

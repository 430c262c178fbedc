# N902: a move could put two voters on one host

Status: fixed

**Found by** reading. The tester of the record (a model) showed it on real processes.

**How it showed.** A node was being replaced by another on its host, while a third member was away for a minute. Mail was then saved on two hosts, and lost with their disks.

**Cause.** To keep five voters without the absent one, the leader gave the newcomer a vote beside the node that was leaving. It knew nothing of hosts.

**Fix.** The leader has each node's host from the map, and keeps the absent voter in that case.

**Cost.** Until that voter returns or is replaced, the shard has one member less to spare.

**Tests.** `a_successor_on_the_same_host_…`, in `swarmpost-replica`, and `two_voters_on_one_host` and `host_fails_in_move`, in `regressions/known`.

# A node that was admitted again ran under its old number

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a whole restore and `new-history`, later nodes were admitted again in another order. All seemed well, and mail was saved.
At their next clean restart they set every log aside as another node's, and the mail was gone.

**Cause.** The map beside the keys outlives an emptied `data`, so the role started under the number of the lost history. The agent took the new
number from the next map, and the role kept the old one, voted under it and wrote it into its logs.

**Fix.** When its number changes the agent drops the role, as a kill would. It builds it again once the new map is on the disk and the old role's jobs
have ended. Frames that come meanwhile are dropped. Exiting would have been shorter, but leaves a node down where nothing restarts it.

Logs that 0.3.0 wrote under a wrong number must open too. Nothing in them tells that case from a fellow member's `groups` folder. So a log of
the earlier format whose members include this node is taken as its own, and is a suspect: at worst it is one old disk. The format
of a log's state went to version 3, in which the holder is trusted again. Release 0.3.0 cannot open such a log.
Logs that 0.3.0 has already set aside stay there. Moving one back to `groups/N`, while the node is stopped, now works.

**Tests.** `a_node_whose_number_changes_stores_the_map_and_builds_its_role_again_before_it_handles_a_frame`, in `swarmpost-agent`, and
`logs_that_nodes_wrote_under_their_former_numbers_go_on_as_suspects`, in `swarmpost-replica`. The simulator draws it too, by having two machines change places.

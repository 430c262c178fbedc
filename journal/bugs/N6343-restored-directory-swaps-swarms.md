# N6343: a directory that was restored in mid-growth made two swarms swap hosts

Status: fixed

**Found by** the tester of growth (a model).

**How it showed.** Every shard that had reached the new hosts was copied back, and all the others were copied to the new hosts. No mail was lost.

**Cause.** A lost layout took each swarm's members from the target of its first shard. A swarm gives away its lowest shards first, so that target was the other swarm.

**Fix.** It takes the first target that shares most of its members with the commonest target among the swarm's shards. The commonest alone would forget a replacement that has only begun.

**Cost.** None.

**Test.** `tests::growth::a_layout_that_is_lost_in_mid_growth_keeps_each_swarms_members`, and `trials/growth/restored_directory_swaps_all_mail`.

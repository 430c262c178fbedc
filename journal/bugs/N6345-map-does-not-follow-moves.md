# N6345: with a host off in mid-growth, the map did not follow the moves

Status: fixed

**Found by** the tester of growth (a model).

**How it showed.** Shards moved to new swarms and mail flowed, but the map kept them in the first swarm, and `check` failed it.

**Cause.** A move may go ahead without a member that is away. The map changed only once the shard's members were the whole planned swarm.

**Fix.** The map changes once the shard has arrived at members that are all in the planned swarm. The absent member gets its copy later, as a change within that swarm, and the status counts those shards as queued until then.

**Cost.** None.

**Test.** `tests::growth::the_map_follows_shards_that_have_moved_without_an_absent_member`, and `trials/growth/growth_with_a_host_off_fails_the_check`.

# After some restores a shard waits for the operator

Status: open

**Found by** the simulator, and it is in the manual's caveats.

**How it showed.** Suspects wait for a member whose tombstone is from a future that a restore gave up. Or two members are on backups from a new history's first seconds, and a third reboots.

**Cause.** Only a leader can disprove a tombstone, and suspects need nearly every vote to elect one.

**What a fix needs.** Not tried. In the first case the status names the node to stop, and nothing is lost. Seed 2063481 no longer draws it, since every change shifts the seeds.

**Test.** `open_k20_members_get_past_a_lost_futures_tombstone_by_themselves`, expected to fail. The second case has none.

# N6022: with many small shards, a rebuild of the index was not paced

Status: fixed

**Found by** the tester of storage at real sizes (a model), on real processes.

**How it showed.** With 218 MB of texts in 960 shards, a member that rebuilt its index peaked at 290 MB. On a slow disk it answered nothing for 20 s.

**Cause.** Only a shard that was over 8,192 entries behind had to wait for the next turn, or for the index.

**Fix.** So does any shard whose next entry must come from the disk, and each log that a turn reads counts as 64 KiB more. The same member peaked at 127 MB.

**Test.** `rebuilds::no_turn_replays_more_than_a_few_megabytes_…` in `swarmpost-member`. Without the fix one turn applied 25 MB.

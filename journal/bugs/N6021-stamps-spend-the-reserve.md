# N6021: full disks spent their reserve on time stamps

Status: fixed

**Found by** the tester of storage at real sizes (a model), on real processes.

**How it showed.** Another program filled all five disks. After a third of the retention the reserves were gone, and one clean restart left shards without a leader, so `fetch` exited 5.

**Cause.** Any entry of up to 128 bytes was paid for from the reserve: stamps, expiries, drops, and the entries that confirm a repeated send.

**Fix.** A member tells its fellows once a quarter of its reserve is gone. Their shards then log the time only eight times in a retention. If a majority is full, they also expire mail only that often, or when the last of it is due, and refuse drops and confirmations. No mail is stored meanwhile, so all this ends with the retention.

**Cost.** On such disks mail may expire an eighth of the retention late.

**Guessed wrong.** A floor at each follower would not do. A follower that refuses one entry can take no later one, so the next leader's first entry would be refused too. Only the leader can save.

**What is left.** Each election still takes some of the reserve, so enough restarts on disks that stay full will use it up. [N1808](N1808-full-disks-stop-reads.md) has another cause, and is as it was.

**Test.** The first three tests of `full_disks` in `swarmpost-member`. Each failed without the fix.

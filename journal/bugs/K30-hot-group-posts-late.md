# In a storm a post takes over five seconds to reach followers

Status: partly fixed

**Known** from the scenario `hot-group` on a cluster: up to 5.7 s at p99, where 0.2.0 took 1.8 s, and 14 s with starved storage.

**Tried.** `hot-group` with a tenth of its workers and sends, 30 nodes and 60 s, on one machine of 32 cores: in one run, a post reached those online in 1.07 s at p99, and 1.49 s at worst. With a quarter of them, and all storage on one core, it took 3.1 s and 3.8 s. So neither size shows it.
The [cluster's runs](../decisions/relays/guard-lanes.md#the-crowd-moved-inside) had the guards' machines at 80 to 99% of their cores.

**Cause.** In the simulator a follower who wakes with the crowd waits behind it for its subscription, and so for each post.

**Fix.** A mailbox's subscriptions have a line of their own at a member, which takes turns with its other reads. So a follower no longer waits for a crowd that only fetches or polls.

**Cost.** A hot mailbox has two turns where it had one, and its two lines can hold two thirds of the queue where one held half.

**Open.** In a crowd of followers the wait is as it was, 9 s in the simulator. The members serve them in order and as fast as they can, so whoever is put first, somebody is last.
Only more reads a second would end that. [What was tried](../decisions/storage/one-large-group.md).

**Tests.** `storms::a_post_reaches_a_follower_…` in the simulator. `open_k30_…` beside it is expected to fail.

**Promises.** It breaks the brief's five seconds (B2, and L1). The test offers 14 s of subscriptions at once. They all look alike and each must be decrypted, so no order serves them all in 5 s. Serving the newest first would pass the test, and only make others last. Only more speed or more members would do, and neither was tried in 0.6.0.

**How large a crowd that takes.** A member serves about 7,500 reads of 20 posts a second on a quick core, and 3,000 in the lab's fleet. A waking follower makes one or two. [What limits it](../decisions/storage/hot-swarms.md).

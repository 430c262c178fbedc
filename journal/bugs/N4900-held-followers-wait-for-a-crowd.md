# N4900: behind a full uplink, a waking follower waited for a crowd that only fetches

Status: fixed

**Found** by reading the queue while [bounding a member's uplink](../decisions/storage/hot-swarms.md). No release has it.

**Cause.** [K30's fix](K30-hot-group-posts-late.md) gave a mailbox's subscriptions a line of their own. [N4820's](N4820-followers-lose-a-hot-member.md) moved each long read behind a clogged link into one line for its middle and mailbox, in the order of arrival. That put them back behind the crowd, and so made their posts late.

**Fix.** Held subscriptions have their own lines too.

**Test.** The member's `clogs::a_follower_with_a_backlog_passes_a_crowd_…`.

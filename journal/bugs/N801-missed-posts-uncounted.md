# N801: posts that a member had missed were not counted

Status: fixed

**Found by** a tester (a model), who was asked to break N27's fix.

**How it showed.** An invitation and three posts expired while the member was away. They fetched, were invited again, and were told of no missed post.

**Cause.** A repeated invitation was distrusted only if the device had been away since its last sync.

**Fix.** It is distrusted if any of the worker's mail has ever expired unread. Such a worker's count can include posts from before they joined, as it did before N27's fix.

**Tests.** `posts_that_were_missed_are_counted_though_a_sync_came_before_the_second_invitation`, and `missed_posts_uncounted_after_second_invitation` in `regressions`.

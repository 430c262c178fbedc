# N932: missed posts were not counted if the first invitation had been dropped

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A second device was told of one dropped message, and nothing of three posts that had expired.

**Cause and fix.** N801's fix distrusted a repeated invitation only after mail had expired. It does after a drop by another device too.

**Cost.** Such a device's count can include posts from before the worker joined (N27).

**Tests.** `posts_that_were_missed_are_counted_though_a_sync_came_before_the_second_invitation`, and `missed_posts_uncounted_after_drop` in `regressions`.

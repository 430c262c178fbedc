# A second reading of the tests that changed since 0.4.0

**The problem.** A redesign changes the tests that would have caught its mistakes. So a model that wrote none of the changes read the removed and changed
lines of the tests, the simulator's checks, the audit and the scripts. It compared each new script with the one that first showed its bug: none is weaker.
This was reading, except where a run is named.

## Weaker, and mended

| | What was lost | Now |
|---|---|---|
| `device/closed_group_loses_last_posts` | Posting in bursts, it passed on 0.3.0, which has the bug. The original had not been tried there, and lost 75 posts in round 6 of its first run | The original's twelve rounds come first. Bursts follow only if the followers seldom lagged. It passed in 400 s, with no burst |
| The groups' stories | Once one device cancelled held posts, every cancelled post on any device was excused. Nothing asked why the posts were held | Only that device's are excused, and its owner must have been the subject of a removal or a leave. Seeds 0 to 39 pass |
| `groups/old_poster_outruns_lost_removal` | Nodes refuse every post by 0.3.0, so its one look for a leak could not fail | It looks after the upgraded poster has synced, and again after the vouch |
| `links/cut_link_moves_the_lock` | It passed if it saw no owner at all | That is no verdict |
| The satellite test of 25 groups | Two ceilings and a median rose, though [0.4.0 kept them](limits-and-luck.md) | They are back, on 32 seeds |
| The known issues | K17, K41 and K4's later disk had left the list, though part of each remains. Five faults on throttled links were never on it | All are listed |
| The promise that mail goes early only by `drop` or `--yes` | An entry that is damaged everywhere is now given up unasked | It says so |

## Tests that follow a real cost

Each cost is deliberate, and in the changelog.

- **The planner's bounds** rose by two thirds for fleets with no sites, which is every upgraded fleet until they are named. The old bounds hold with sites.
- **`a_second_device_is_told_whether_…`** now expects a dropped long text to return when it is resent. That is N934's fix.
- **Stories vouch after an undeclared restore.** Posts used to go on without the admins. In the audit's `lost_removal`, the poster must now run `group join`. A resent post that waits makes `sync` exit with 4, not 3.
- **The rolling upgrade starts from 0.4.0,** since upgraded nodes take no posts from 0.2.0 or 0.3.0.
- **`open_k42_…`** asked for the strangers' file budget to cover text. Its successor has a fixed budget for unseen text alone, so a follower that prints everything has none.

## As strict as before

- **`a_loss_long_ago_does_not_slow_…`.** 0.4.0 has the same random delay of 0.3 to 2.5 s. The old limit left 0.6 s after the mean delay and 1.7 s after the least. The new one is 1 s.
- **`a_member_that_was_killed_…`.** Only a guard on the set-up moved. The verdict must now hold for a member that is nearer the end, too.
- **The audit** compares the exit code with `resend`. It still forbids a refusal after `saved` or `unknown`, but does not check that `state` stays `saved`.
- **The scripts for K4 and N944** ask for more, after a sync by the sender. No script now shows the rest of K4, where no sender returns.
- **Deleted tests** went with their mechanisms: the lock on transfers, the writing of the spare list, the resent head, the timers that took a log back, and `accept-loss`'s refusal.

## Still weaker

- `sync_does_not_succeed_while_…` forced one interleaving. It now races twelve syncs.
- The audit's stories no longer check where a message that a loss may have taken stands among other authors' mail. Two devices can now differ on that.
- `links/tcp_without_bbr_crawls` is unchanged, but a warning in the log satisfies it. A relay without BBR is no faster.
- The other ceilings of the [tests that judged luck](limits-and-luck.md) are higher for a single run. 0.4.0 breaks the old ones on other seeds, and the means now have limits.

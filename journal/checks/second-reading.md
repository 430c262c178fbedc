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
| The satellite test of 25 groups | Two ceilings and a median rose, though [0.4.0 kept them](../decisions/link/limits-and-luck.md) | They are back, on 32 seeds |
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
- The other ceilings of the [tests that judged luck](../decisions/link/limits-and-luck.md) are higher for a single run. 0.4.0 breaks the old ones on other seeds, and the means now have limits.

## A later reading: groups, devices, nodes and retries

Each change was read against its diff, by a model that had not made it.

| change | verdict |
|---|---|
| The stories excuse an abandoned post as they do a cancelled one | **Weaker, and mended.** It may have been stored, and had left the check that no removed person can open it. It stays there now |
| The stories count a demotion in an announcement group as having been out | As strict: the protocol holds such posts |
| Two tests of undeclared restores have the admins vouch | The same verdicts. One also asserts the hold |
| `open_k40_…` and `three_of_200_…` | The second is covered. The first asked for a new key with no admin in a large group; that is still not built, and no test now says so |
| `open_k36_…` | Weaker than the wish, which no reader can meet. A script checks that the reader is told |
| The merges' fixed seed | As many cases in a run, but no new ones |
| A page that waited is judged by the reply that brought it | Right. One that was kept ahead takes the last held page's reply, only for that mailbox and step |
| `old_posts_counted_for_newcomer`; the two scripts on contacts; `account.rs` | Set-up only; the same as before they were loosened; more seeds, and a guard against passing idly |
| The trial of a large file | Stricter: six cases for three, and none is delivered untried |
| Damage that blocks a refill | Stricter: both halves of the promise have a test |
| Later disks, with 32 jumps kept | As in 0.4.0. No story now runs a log past the shipped 256, and the unit test names that number itself |
| `open_k20_…tombstone` and `open_k15_…` | Both were expected to fail, so nothing that passed is lost. Their successors hold the safe behaviour |
| A guard's `Busy` lie | As strict: an exact outcome, in which nothing that was called refused is stored |
| `floods` | Stricter: the same 1 MB, with no expected failure and no allowance |
| The relay's bench waits 4 s | Set-up only |
| The engine's retries | The old test went with its mechanism. The new one bounds a crowd's tries |
| `each_of_thousands_of_full_mailboxes_…` | New, and bounds only time: its spending has no limit at all |

## A third reading: links, the page, overload, reads and staff

| change | verdict |
|---|---|
| A local network's invite, less its extras; a key file's seed; `timer` in the fullest head | As strict, and the last is stricter |
| The mock SOCKS proxy; the scripts on reordered, capped and throttled links | Stricter |
| The limits of the `hostile` tests | Set after measuring, so they catch a slide and prove no target. They missed [an outage that passed for a policer](../decisions/link/hostile-links.md) |
| The page's tests, by `api/call` and in both shells | Set-up only, and none is skipped under `ui`. A refused post is judged by its reason, no longer by its status |
| The app's largest message, in a lasting profile | **Narrower:** it timed out in a private window, where nothing now tests it |
| `dist/build` prints the size | **Weaker:** the program missed the gate, as the manual says, and nothing now stops it growing |
| The simulator's probe passes over `Taken`; `open_k31_…`; `capacity` without TCP | As strict. A spare route still fails the probe |
| `open_k13_…` is told the fork's number | The same verdict, from more input. A story covers the engine's part |
| A backlog costs an onion for each slice | Still exact, but **7 onions where it was 2**: the price of slices |
| A bad staff file, on a running network; twelve seeds for a member of both lines | Set-up only; stricter |
| `forked_record` has both admins vouch | The same verdicts, and it asserts the hold |

Two set-ups changed during this reading. Another reader found them as strict, and likewise that of `old_leader_lets_thief_drop`. `restore_from_before_upgrade_leaks_posts` backs up and upgrades the relays first, as the changelog demands.
The member who fills a group's mailbox waits for an answer that a starved machine brings after 3 s, and must still be told that it is full.

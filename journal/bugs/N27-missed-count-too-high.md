# N27: the count of missed mail was too high

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** After a cut catch-up and a drop, 70 of 200 messages were printed and 200 were reported as missed.

**Cause.** Every item that a page called gone was counted, even if it had been shown ahead.

**Fix.** Those are subtracted. A second process also passes the pages held ahead now (N17).

**Cost.** None.

**Tests.** `what_was_shown_is_not_counted_as_missed`, and `regressions/device/missed_count_too_high`.

**Posts from before one joined** were counted too, since a page says only how many are gone. But all mail lives equally long, so until the invitation would have expired, whatever has expired in the group is older than it.
The first page of such a group now counts none. An invitation that follows mail which expired unread may be a repeat, and earns no such trust. `posts_that_expired_before_one_joined_are_not_counted` had been expected to fail.

**Mail that expired before a later drop** was called dropped (K18), since a swarm kept one number for all that was ever dropped. It now keeps a mailbox's last 16 such runs, and ends a page with each.
The test is `mail_that_expired_before_a_later_drop_is_counted_as_expired`. A snapshot with such a run is at version 3, and a member of 0.3.0 that is filled from one does not serve that shard until it is upgraded.
Hiding the runs in version 2, as extra mailboxes, was rejected: an old member would keep them, and could then disagree on a mailbox's numbers.

**A held file** that expired before a drop was still called dropped, since the one page that answers a look cannot tell. If its time is up by the device's clock, the reason is now that its swarm no longer has it.
The test is `a_held_file_that_may_have_expired_before_a_drop_…`.

**What is left.** Somebody whose own mail has ever expired unread is also told of posts that expired before they joined (N801), and so is a device that has missed a drop (N932).

**What failed.** Marking first invitations was built: the device whose record gave out a seat said so in its invitation's stamp, and the reader trusted that. The newcomer's count was then right.
But adding a member again gives a new seat, so that invitation was marked too, and N801 came back: three posts that had been missed went untold. A count that is too high is the lesser harm, so it was not landed.

## The record says where a member began
An admin's device hears from the swarm's turns how many posts there have been, and writes that beside each newcomer's leaf. Adding a member again leaves it alone, so N801 does not return.

The number is not sealed: the swarm knows when a leaf was written. With the whole era beside it, a full group would by arithmetic have passed the record's 16 MiB, so it has two bytes of the era's hash.
Those whom 0.4.0 added, or whose swarm has had a loss since, get the earlier rule.

## The script that failed now and then
It was wrong once in CI, at a load average of 73. The guess was that the admin can write the leaf before it has heard the count. That cannot be: each wish has the record fetched, and no change is planned until the answer has come.

The script took the expiry of a third mailbox for that of the posts, and of the member's own text. But each shard has its own clock, which stops while it has no leader. With a retention of 20 s:

| the member is added | runs | told, with one text of their own |
|---|---|---|
| 20.6 to 22 s after the posts | 12 | 1 |
| 16 s after, and first fetches 8 s later | 4 | 4 |

The 4 is true. A newcomer may read every unexpired post, and these expired after they had joined. So a shard that lags by the time of one command fails the script, though the count is right.
That is the only way that was found to fail it. CI's own run was not reproduced. The script now waits on the two mailboxes themselves.

Having the swarm give its last number was rejected. Anybody may ask for a record, so a removed member could then have watched the group post.

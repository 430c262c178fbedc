# A change that waited assumes nothing

## Problem
An intent was judged only by whether its author was still an admin. Using 0.2.0 through the command line showed what that allowed:

- An addition that had waited brought back somebody whom another admin had removed, and they read all that was posted meanwhile.
- A post waited for its author's removal only while the intent existed. A rejection ended the intent, and the post went to that person.
- A leave closed the group whenever its author proved to be the last admin.
- The device's own name for a group changed when the rename was typed.

The simulator had missed all of it, since no person was the subject of two changes between calms.

## Options
These were reasoned through. Only the chosen ones were built.

| question | option | why, or why not |
|---|---|---|
| What makes an intent stale? | Any later record | In a group of 20,000 somebody leaves every hour, so no offline removal would ever be made |
| | The person's state differs from what its author saw | Misses "removed, then added again", and needs a copy of the state in each intent |
| | **A step that its author had not seen touched that person** | The steps are there already, and an intent already names its record. Seats and admins say when they began, so a removal needs no history |
| What then? | Reject it | The worker must retype it, and nothing is left for posts to wait behind |
| | **Hold that part, and carry out the rest** | `remove A B` removes A at once, though B is in question |
| Where is that kept? | A new rejection in the step | A member on 0.2.0 could not open that step, and so no older key |
| | **On the device** | Being overtaken is permanent, so a backup works out the same question |
| Which posts does a failed removal hold? | Those written after it | Earlier ones had waited for it too, and their author may count on that |
| | **All of that device's, until it is answered** | One rule, and their order holds |
| How does a leaver stay? | Withdraw the leave | The seats that a worker has left only grow, so that devices can merge them. Another device would leave again |
| | **The record gives them a new seat** | No earlier leave ends a new seat, and every device sees it |
| What is consent to close? | Being the last admin when the leave is typed | A follower may have heard of the other admin's leave a second before, and its owner has not |
| | **`--close`** | It breaks a program that closes groups, with exit 2 and the remedy |

A device's later intents reckon with its earlier ones, so its own steps do not count. Steps by the same *person* do: their other device is as good as another admin.

Holding the last admin's leave did not make a handover safe. The member's leave lay unread in the admin's mailbox, so the admin got out and the member was kept in. Stepping down now waits until
that mailbox has been read, and an admin who is leaving still hears leaves.

The first version held a leave that 0.2.0 had queued, although that was its documented way to close a group. Opening such a store now records the consent.

With the new rules taken out, 13 of 200 random stories fail. With them, 4,000 passed.

## Work that waits
The keeper called work done after five misses or five refusals, so that a command need not wait. Then `sync` succeeded on a restored device with no groups. Now only a swarm's refusal ends the wait, and
whatever is left is listed by one function, which `status`, `outbox`, `sync` and `send` share.

Its own back-off existed because a refused write is followed by a read, whose success cleared the `Retry`. Reads and writes now have a `Retry` each, and it is gone.
By reading, it had also hidden a loop: with more than 64 refused invitations, each left the keeper's view when refused, and came back with no back-off.

A device that was restored while its swarm had lost the list of groups found none, and never looked again. It now looks at each fetch, as one that has a list does.

## The tests that had been loosened
The fork test and the random stories had been given up to 30 s and 18 s more after a power cut. The cause was the keeper's giving up. Both are as they first were.

The bound of 2 kB for a reader had been put only on one outside the leaver's run, who gets 1,108 B. One inside it gets 2,411 B: an answer padded to 2,048, and a new fetch. That target is still missed.
An answer escapes the padding only under 1 KiB. At 20,000 members, 15 bare keys are 480 B, and the signed record, its sums and the step about 600 more, before any tag or framing.
A size between 1 and 2 KiB would give a guard one more size to watch for, and asking for less than a run would say where the reader sits. Neither was taken.
The test now holds that reader to the target plus the 1 KiB that the padding may add.

Fourteen tests of groups and contacts went with the rewrite of groups. Each has a successor. Those marked new were missing.

| 0.1.0's test | successor |
|---|---|
| `a_stranger_is_a_request_until_added_and_silent_while_blocked` | sim `a_strangers_mail_is_a_request_until_they_are_added_and_unheard_in_groups_too_while_blocked` |
| `withdrawing_a_post_says_whether_it_may_have_left_and_a_notice_cannot_be_withdrawn` | mail `withdrawing_a_post_says_whether_it_may_have_left`. A notice has no row now, so nothing can name one; sim `all_that_is_owed_is_listed_and_counted_until_it_is_done` (new) has it listed |
| `an_invitation_never_takes_over_a_name` | mail `an_invitation_never_takes_over_a_name_or_a_group_that_its_founder_did_not_sign` |
| `strangers_can_add_a_device_to_only_a_few_groups` | sim `groups_past_a_limit_wait_to_be_joined_and_a_restored_device_gets_all_that_were` |
| `an_admin_who_skips_epochs_makes_a_device_read_only_the_newest_few` | mail `released_keys_are_read_one_set_at_a_time_however_many_come` |
| `a_removed_member_reads_nothing_new_and_is_not_heard` | sim, the same name (new) |
| `a_post_saved_after_the_close_is_sent_again_and_shown_once` | sim `a_post_written_ten_minutes_after_a_removal_is_sealed_for_those_who_stay` |
| `a_member_who_missed_several_changes_reads_them_in_order` | sim, the same name (new) |
| `a_member_whose_notices_expired_gets_them_again_and_a_removed_one_does_not` | sim `after_everything_has_expired_a_member_reads_on_and_a_removed_one_does_not` (new) |
| `leaving_changes_the_keys_and_the_admin_leaving_closes_the_group` | sim `leaving_changes_the_keys_and_the_last_admin_can_close_the_group` (new) |
| `only_the_admin_changes_a_group` | sim `an_ordinary_member_is_refused_every_change` (new); group `a_removed_admin_cannot_sign_another_record` for the forgery |
| `an_admin_keeps_a_list_that_is_too_long_to_be_posted` | worker `a_restored_admin_changes_a_group_of_over_200` |
| `a_restored_admin_finds_the_group_and_can_still_change_it` | the same |
| `whatever_the_order_of_links_those_who_stay_see_every_post_once` | sim, the same name (new) |

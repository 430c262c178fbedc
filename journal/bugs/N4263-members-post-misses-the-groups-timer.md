# N4263: a member's post missed the group's new timer

Status: fixed

- **Found by:** a tester (a model), on real processes.
- **How it showed:** An admin set a timer, and was told that it was in force. A member who had not synced then posted, and the post stayed for good. After the timer was turned off, such a post was deleted.
- **Cause:** A post got its timer when it was written. Only a device that had no record yet gave the record's timer to its waiting posts.
- **Fix:** No post is saved without the latest record, so its sender always learns of the timer first. It gives that to the posts that were written since the timer was set, by the two devices' clocks.
- **Not done:** A longer timer, or none, is not given to them. Their author was shown that they would disappear, and may have written on that trust. The change is shown as unconfirmed for 14 days instead.
- **Test:** `a_post_that_is_written_before_its_author_has_fetched_a_timer_gets_it_unless_it_is_longer`.

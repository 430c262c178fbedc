# A member who was added again got a backlog out of order

Status: fixed

**Found by** the tester of the record of requests (a model). A catch-up was cut, and the member was removed and added again. The newest posts then had rows before the older ones.

**Cause.** When a group was no longer read, what was shown ahead of the cursor was delivered, and the rows that were set aside for the rest were given up.

**Fix.** The pages and rows are kept for as long as the backlog before them can come, whether the worker was removed, left, or set the group aside. A new addition goes on from there. Once the backlog has expired, the posts are delivered as before.
Keeping only the rows would have mended their numbers, and not the order in which `fetch` prints.

That fix first judged the expiry by the device's clock, so a clock that was 20 days fast printed the posts early (`device/fetch_waits_for_device_clock`). Now the device probes for the first post that it holds, which anybody may do.
The clock only says when to ask, and it asks every six hours anyway. The simulator's test had passed by the clock alone: its posts had never expired.

**Cost.** For somebody who stays out, `fetch` prints those newest posts up to a retention period later. `history` and the page show them all along.

**Test.** `newest::a_member_who_is_added_again_gets_…` in the simulator's tests of workers, seen to fail without the fix. `newest::what_a_removed_member_was_shown_…` shows that nothing waits for good. On real processes: `known/readded_backlog_out_of_order`.

# N36: six small faults of the commands and the library

Status: fixed

**Found by** the testers of field conditions, the device and the library (models), by hand.

| how it showed | cause, from reading | state |
|---|---|---|
| Empty input to `send -` saved a blank message, and used up its `--id` | Nothing checked it | Fixed: it exits 2. `a_dash_after_the_options_is_text_and_empty_input_uses_up_no_id` failed before |
| `--urgent` on a repeat of a queued `--id` is dropped in silence | `queue_again` compares text and file only, and keeps the stored head | Fixed: the queued message becomes urgent. `a_repeat_that_is_urgent_makes_a_queued_message_so`, and `regressions/device/urgent_dropped_on_resend` |
| `sync` says "received 0" for held files | It counts only what `fetch` would print as a message | Fixed: `sync_counts_a_message_whose_file_is_held` |
| `--photo` ignores an orientation in XMP, or in a PNG | Only what the decoder reports is applied | Fixed, and it outlasts the removal of metadata, as Exif. `an_orientation_in_xmp_or_late_in_a_png_is_followed` |
| `Abandoned` turns `Saved` with no event | `mark_saved` announces only rows that are still in the outbox | Fixed: `a_message_that_was_cancelled_too_late_is_announced_when_it_proves_saved` |
| A clock before 1970 panics the client | rustls's own clock panics | Fixed: raw keys have no dates, so TLS is given no clock. `regressions/device/clock_before_1970` |

# N36: six small faults of the commands and the library

Status: partly fixed

**Found by** the testers of field conditions, the device and the library (models), by hand.

| how it showed | cause, from reading | state |
|---|---|---|
| Empty input to `send -` saved a blank message, and used up its `--id` | Nothing checked it | Fixed: it exits 2. `a_dash_after_the_options_is_text_and_empty_input_uses_up_no_id` failed before |
| `--urgent` on a repeat of a queued `--id` is dropped in silence | `queue_again` compares text and file only, and keeps the stored head | Open |
| `sync` says "received 0" for held files | It counts only what `fetch` would print as a message | Open |
| `--photo` ignores an orientation in XMP, or in a PNG | Only what the decoder reports is applied | Open |
| `Abandoned` turns `Saved` with no event | `mark_saved` announces only rows that are still in the outbox | Open |
| A clock before 1970 panics the client | Not traced. The client's own reading of the clock allows for it | Open |

No fix was tried for the open ones, since graver bugs came first. `regressions/device/urgent_dropped_on_resend` is expected to fail for the second. The other four have no test.

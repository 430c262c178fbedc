# N4262: a file that was written with no timer got a later one, and was deleted

Status: fixed

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A file was queued, its sender set a timer, and a text overtook the file. Its reader gave the file that timer. A lost file goes again last, so any loss did the same.
- **Cause:** A letter without a timer was taken for a newcomer's, and got the timer of an earlier letter in its mailbox. The order of saving is not the order of writing.
- **Fix:** A sender that knows of a timer says that an older letter stays. For a letter that was sealed earlier, the reader also requires that it was written no earlier than the timer was set.
- **Cost:** A newcomer with a slow clock, who has not heard of the timer, now has their message kept. That is also what their own device shows.
- **Test:** `a_message_that_was_written_before_any_timer_stays_though_a_timed_one_overtakes_it`.

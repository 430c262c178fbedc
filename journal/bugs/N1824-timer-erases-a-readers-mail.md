# N1824: a timer erased mail that a program had yet to take

Status: fixed

- **Found by:** the tester of connectors and files (a model).
- **How it showed:** A follower with a token was killed, and came back after a sender's timer had run out. It got 1 of 5 reports, with no warning.
- **Cause:** A timer starts when a line is in the pipe, or when anybody else reads the message. Erasing knew nothing of readers.
- **Fix:** The store keeps the place that each reader last came with, and a message whose time is up waits for the slowest. Readers have no names, so each `start` adds a place, and a token moves on the nearest place before it. Not starting timers under `--after` would have left the page and other readers starting them. An empty pipe, or a generator that is asked for more, does not show that a line has been stored. If mail after a token has gone all the same, `fetch` says so.
- **Test:** `a_timer_waits_until_each_reader_has_come_back_with_a_later_token`, and `a_reader_holds_a_message_for_two_weeks_at_most`.
- **Cost, and what is left:** Beside a follower that never restarts, or after a `start` that nobody follows up, a disappearing message stays up to 14 days longer. A reader that begins with a token which another was given can move that one's place on. The other is then only warned.

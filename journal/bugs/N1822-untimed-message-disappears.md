# N1822: a message written with the timer off was deleted

Status: fixed

- **Found by:** the tester of connectors and files (a model).
- **How it showed:** Offline: `timer off`, `send`, `timer 5s`, then `sync`. The reader applied its old timer and deleted the message.
- **Cause:** "Off" was not kept with the message, but taken from what was in force when the letter was sealed.
- **Fix:** `give` stores the "off" with the message, and each sending of it says so. It has a table of its own, so that expiry does not scan such rows.
- **Test:** `a_message_written_with_the_timer_off_says_so_though_it_is_on_again`.
- **Cost, and what is left:** One small row for each message written under an explicit "off". Mail that 0.5.0 queued has none, and leaves as before.

# N2130: mail that waited to be prepared took a later timer

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** A timer was turned on while the page prepared a photo. The photo, and the text behind it, disappeared.
- **Cause:** A message got its timer on entering the outbox.
- **Fix:** The timer is stored when the message is accepted. Preparing all such mail before a change of timer would not do, since the web app may lack its codecs.
- **Test:** `a_message_that_is_packed_later_has_the_timer_…`.
- **Cost, and what is left:** One small row while it waits.

# N1825: a seized device's timer erased other people's mail

Status: fixed, but for a limit

- **Found by:** a model, in the project's own documents.
- **How it showed:** A signed-out device set a short timer. Answers to it disappeared on both sides until their author heard of the sign-out, which a stranger never does.
- **Cause:** Only news that came unasked undid a timer. Also, a received message took its reader's timer if that was shorter than its author's. And a member who knew of the theft noted nothing of the timer, and so erased the posts that others wrote under it.
- **Fix:** A device reads a person's lock when it first writes to them under their timer, and the letter waits for that. Erasing under somebody else's timer waits up to 10 s while their lock or the book is being fetched. A message keeps the timer that it brought. A doubted letter's timer is noted, so that it is undone on posts too. Reading the lock when the timer comes was rejected: a node that has both mailboxes could tie the sender to the reader by the time.
- **Test:** `a_thiefs_timer_erases_no_answer_though_no_word_of_the_sign_out_comes`, and `a_message_keeps_the_timer_that_its_author_saw_…`. The waits for the book, and the case of posts, have no test of their own.
- **Cost, and what is left:** One round trip on the read link before the first answer after each change of timer. An urgent answer was first spared that, and so took the thief's timer to its reader. It now waits too: the lock is in the swarm that it goes to (`an_urgent_answer_takes_no_thiefs_timer_to_the_owner`).
- **No fix is possible** for a timer that a thief sets before the sign-out (`a_timer_from_before_the_sign_out_stands_…`). Take two histories. In one the owner sets a timer and then loses the device. In the other the device is seized first, and the thief sets the same timer at the same moment. Every other device and node sees the same bytes in both. Undoing the timer in the second would undo it in the first, and keep mail that was meant to disappear just when a device has been seized. Authors see the timer when they write, and the owner can change it.
- **Looked at again,** and moved to the [threat model](../../docs/threat-model.md#people-and-their-keys). The device that stays could claim the timers that it set, as it claims letters. But the owner also sets timers on the device that is later seized, so an unclaimed timer proves nothing. Only the owner knows when the theft was, and they can act on that by setting the timer.

# N1825: a seized device's timer erased other people's mail

- **Found by:** a model, in the project's own documents.
- **How it showed:** A signed-out device set a short timer. Answers to it disappeared on both sides until their author heard of the sign-out, which a stranger never does.
- **Cause:** Only news that came unasked undid a timer. Also, a received message took its reader's timer if that was shorter than its author's. And a member who knew of the theft noted nothing of the timer, and so erased the posts that others wrote under it.
- **Fix:** A device reads a person's lock when it first writes to them under their timer, and the letter waits for that. Erasing under somebody else's timer waits up to 10 s while their lock or the book is being fetched. A message keeps the timer that it brought. A doubted letter's timer is noted, so that it is undone on posts too. Reading the lock when the timer comes was rejected: a node that has both mailboxes could tie the sender to the reader by the time.
- **Test:** `a_thiefs_timer_erases_no_answer_though_no_word_of_the_sign_out_comes`, and `a_message_keeps_the_timer_that_its_author_saw_…`. The waits for the book, and the case of posts, have no test of their own.
- **Cost, and what is left:** One round trip on the read link before the first answer after each change of timer. An urgent answer does not wait, so its reader's copy can still disappear. A timer that a thief sets before the sign-out cannot be told from the owner's, and authors see it when they write.

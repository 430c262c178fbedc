# K13: new mail can take a row before mail that was shown and then lost

Status: open

**Found by** reasoning, in earlier work on rows. It has not been shown on real processes.

**How it would show.** A swarm is restored in the middle of a catch-up. New mail from somebody else then takes a row before a message that was shown ahead and is no longer in the swarm.
In `history`, an answer by a slow clock can also stand before its question.

**Cause.** The reader never had the tags of the gap, so it cannot tell which of the new history's items were in the old one. An envelope does not say what it answers.

**Why it is open.** Giving the whole gap new rows would put mail that survived after its successors, which breaks the swarm's order for saved mail in order to place lost mail. A fix needs the swarm to say where
its history forked, and the envelope to name the last message that its sender had. Neither was built. Mail that the swarm still has is always in its order, and the loss is told.

**Test.** `open_k13_after_a_loss_new_mail_from_anybody_follows_what_was_shown` is expected to fail.

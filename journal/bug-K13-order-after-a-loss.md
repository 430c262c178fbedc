# K13: new mail can take a row before mail that was shown and then lost

Status: partly fixed

**Found by** reasoning, in earlier work on rows. It has not been shown on real processes.

**How it would show.** A swarm is restored in the middle of a catch-up. New mail from somebody else then takes a row before a message that was shown ahead and is no longer in the swarm.
In `history`, an answer by a slow clock can also stand before its question.

**Cause.** The reader never had the tags of the gap, so it cannot tell which of the new history's items were in the old one. An envelope does not say what it answers.

**Fix for answers.** A head says how far its stamp lies before that of the last message that its author had received, and a reader places it by the later of the two.

**Fix for rows.** Once a page proves that the swarm lacks what was shown, another sender's message follows that if it was written after the device had it. A wrong clock then moves only lost mail.

**Cost.** Up to 6 bytes in a head, and only if a clock is wrong. Its reader then learns that the author had their message.

**What is left.** New mail that was written earlier, or that comes before any page proves the loss, still takes a row before the lost mail. The device is given the very same bytes as for mail that survived, so no reader can tell them apart,
and a swarm that is restored does not know where its history forked. Mail that the swarm still has is always in its order, and the loss is told. An answer from 0.3.0 carries no lag.

**That can now be fixed, and is not.** Since 0.5.0 a restored shard does know: its epochs say which log index each kept, and each slot has its index. A reader would store the epoch of its pages ahead, name it in the first fetch after a loss,
and be told the last number that the later epochs all kept. Rows that are set aside would then serve only up to that number. It needs extras on fetches, which have none.
A page's age cannot stand in, since a restore takes the shard's clock back and makes survivors look new.

**Tests.** `an_answer_by_a_slow_clock_follows_its_question_in_a_backlog`, `after_a_loss_new_mail_from_anybody_follows_what_was_shown` and `mail_that_outlived_a_loss_keeps_its_place`. `open_k13_…` is expected to fail, for mail that comes before the proof.
It used to give the device the same bytes as `mail_that_outlived_a_loss_keeps_its_place` and expect the other order, so no program could pass both. The passing test is right: mail that the swarm still has must keep its place.

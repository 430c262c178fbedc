# K13: new mail can take a row before mail that was shown and then lost

Status: fixed

**Found by** reasoning, in earlier work on rows. It has not been shown on real processes.

**How it would show.** A swarm is restored in the middle of a catch-up. New mail from somebody else then takes a row before a message that was shown ahead and is no longer in the swarm.
In `history`, an answer by a slow clock can also stand before its question.

**Cause.** The reader never had the tags of the gap, so it cannot tell which of the new history's items were in the old one. An envelope does not say what it answers.

**Fix for answers.** A head says how far its stamp lies before that of the last message that its author had received, and a reader places it by the later of the two.

**Fix for rows.** Once a page proves that the swarm lacks what was shown, another sender's message follows that if it was written after the device had it. A wrong clock then moves only lost mail.

**Cost.** Up to 6 bytes in a head, and only if a clock is wrong. Its reader then learns that the author had their message.

**What that left.** New mail that was written earlier, or that came before any page proved the loss, still took a row before the lost mail. The device is given the very same bytes as for mail that survived, so no reader can tell them apart,
and a swarm that is restored does not know where its history forked. Mail that the swarm still has is always in its order, and the loss is told. An answer from 0.3.0 carries no lag.

**The rest, by epochs.** Since 0.5.0 a restored shard does know: its epochs say which log index each kept, and each slot has its index. A reader stores the names of the shard's epochs with its pages ahead,
names them after a loss, and is told the first item that was stored in none of them. That item, and all after it, follow what was shown. Mail shown before every node ran 0.5.0 has only the rule of clocks.

| considered | why not |
|---|---|
| The epoch in the device's map | A map from before a harmless restart makes survivors look new. So the member corrects it, in the first page, and only if it is wrong |
| The epoch in a frame's padding | A full frame has none |
| One epoch's name | A restore may undo that epoch, and the shard then knows only an earlier name |
| The member searches for the fork | It needs a read of the index. Judging each page's own slots needs none |
| A page's age | A restore takes the shard's clock back, and makes survivors look new |
| `kept` alone | It stops at a blanked entry, and is zero with a shard's first key, though later mail survives. The entry's term decides there |

**Tests.** `an_answer_by_a_slow_clock_follows_its_question_in_a_backlog`, `after_a_loss_new_mail_from_anybody_follows_what_was_shown`, `mail_that_outlived_a_loss_keeps_its_place`,
`so_does_new_mail_that_comes_before_a_page_proves_the_loss`, and in the simulator `mail_that_was_written_before_a_restore_and_saved_after_it_follows_what_was_shown`.

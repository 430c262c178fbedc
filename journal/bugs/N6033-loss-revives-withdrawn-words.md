# N6033: a loss brought withdrawn words back

Status: fixed, but the third way is only mended afterwards

**Found by** the tester of losses (a model).

**How it showed.** In three ways. `withdraw` found the loss, and sent the words ahead of the withdrawal. A leaver's device sent both, and only the words counted. A laptop sent the words before it had read of the phone's withdrawal.

**Cause.** A lost message went again whenever its revision could follow it.

**Fix.** Withdrawn words and corrected texts never go again. Only the revision does, whichever device made it. A device that hears of a revision late takes the old words out of its outbox, and sends the revision if they have gone. If it hears only from [the list](N5091-restored-device-corrects-withdrawn.md), it writes a withdrawal of its own.

**What is left.** A device does not wait for its copies before lost mail goes. In the third case a connected reader can therefore see the old words until the withdrawal follows, at the first `sync` or `fetch` that reads it. Holding lost mail for that read would also hold new mail, which no copy may be read for.

**Test.** `revising::withdrawing_a_lost_message_does_not_deliver_it`, and `tests::late_news` in `swarmpost-mail`.

# N209: a damaged index of the outbox made `sync` give up intact mail

Status: fixed

**Found by** the tester of the device's fixes (a model). Release 0.3.0 has it too.

**How it showed.** After one flipped bit in the index of rows, a queued message was `failed` and never sent, while `repair` said that nothing was lost. Or it was delivered, and called failed.

**Cause.** A look-up that found nothing, or another row, was taken for damage to the message.

**Fix.** A row that is found by that index is read again by its place, and must be the same. Before a message is failed, the indexes of the outbox and of the parts are checked. If they are wrong the store is `Damaged`, and a repair finds the message whole.

**Cost.** One more look-up for each state of a queued message. Such damage stops all sending until `repair`.

**Tests.** `a_damaged_index_fails_no_message_and_sends_none_for_another`, and `outbox_index_flip_fails_mail`.

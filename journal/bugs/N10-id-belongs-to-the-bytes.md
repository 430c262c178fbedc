# N10 and N11: a label's ID was derived, and recorded, apart from what was queued

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** A program began to upload a file `uncompressed` under `Tx::labelled_id`, and another device sent it compressed under the same label. It was saved, and could never be opened (N10).
With `labelled_id` inside `Client::read`, a second report under one label was `Saved` and hidden (N11).

**Cause.** `labelled_id` hashed the compressed parts whatever the draft would upload. It also recorded the label, in a transaction whose writes `Store::read` threw away in silence.

**Fix.** `labelled_id` changes nothing. `queue_packed` knows an ID that came from a label by its keyed hash of the content, derives the rest from the parts that it really queues, and ties the label in that transaction.
A write inside a read is `Error::WriteInRead`.

**Cost.** For an uncompressed draft in parts, `Entry::id` differs in its last three bytes from what `labelled_id` first returned. A program that wrote in a read now gets an error.

**Tests.** `parts_that_are_packed_differently_never_share_an_id`, `a_label_is_tied_to_the_first_message_that_is_queued_whenever_the_ids_were_taken`, `a_write_in_a_read_is_an_error`, and `regressions/library/uncompressed_label_mixes_parts` and `label_forgotten_in_read`.
An older test expected `labelled_id` alone to tie a label, and now queues the first message.

An ID that a program makes up itself is still its own to keep apart: two devices must not use it for different parts.

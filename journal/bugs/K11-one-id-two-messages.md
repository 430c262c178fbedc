# K11: a second device's other message under one `--id` was called saved

Status: fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** Over 8,000 bytes, both were stored. A reader hid the second, or kept both in `history`, and a new device showed only the second. Under that size the second was dropped by the swarm. Its sender heard `saved` either way.

**Cause.** The ID of a message in parts depended on them, and a swarm matched only whole IDs. A small message's ID said nothing of its text.

**Fix.** At any size, an ID is now 8 bytes for the label, 5 for the content and 3 for the packing. Such a head is sent as `LabelledHead`. If the leader has an unexpired head with the same first 8 bytes, it answers
`IdTaken` with that ID, after a commit. The sender is then `Saved` if the content is the same, and otherwise `Failed` with `Loss::IdTaken`; `send` exits 2.

**Cost.** One scan of the index for each labelled head. A swarm can see that a message has a label. Nodes of 0.3.0 call such a send malformed, so it waits until they are upgraded.

**Tests.** `a_second_head_under_a_label_is_told_of_the_first_until_that_expires`, `a_second_device_is_told_whether_its_message_is_the_one_that_has_the_id`, and `regressions/known/k11_one_id_two_messages`.

**What was not done.** A marker inside the ID would have spared the wire a variant, but 64 bits do not hold a marker, the content and the packing safely. Matching every head by its first bytes would
have lost the mail of a program that counts its IDs up.

**After expiry.** That fix left a loss: a swarm forgets a label with its message, so a device that never had the first could then save other words, which readers of the first hid. A swarm cannot remember labels for ever,
so the reader now knows a labelled message by its label and its content. What was called saved is shown, and the same words still come once, however they are packed. The cost is that a keyed hash of such a text outlasts `delete`
on the reader's device, as it already did on the sender's. If an earlier release deleted the first, nothing is left to compare, and a copy under another ID is shown.
`under_one_label_other_content_is_delivered_and_the_same_only_once` and `regressions/device/other_words_after_expiry` show it. Two tests had expected the other words to be hidden, and now expect that of the same words.

**What is left.** A device that still runs 0.3.0 is not matched when it sends second, and hides other words when it reads.

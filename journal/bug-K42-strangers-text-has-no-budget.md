# K42: strangers' text has no disk budget

Status: open

**Found by** reasoning from the code.

**How it showed.** Strangers can fill a device with text. A file that its sender packed wrongly counts as delivered, and fails when it is read.

**Cause.** A mailbox has one cursor, so a head is either stored or passed for good. A file is unpacked only when it is read.

**Fix.** None was tried. Past a budget the device could only throw a stranger's text away, which loses saved mail, or stop the cursor, which lets a stranger stop a contact's mail. A fix needs a way to leave single heads in the swarm
and fetch them later. Unpacking before delivery would hold the store for 0.2 s for each megabyte of a JPEG, so it has to be done outside the transaction. `fetch` says that such a file cannot be unpacked, and goes on.

Two shorter ways were weighed, and not built. Strangers' heads could be left in the swarm as a later release's are, but that skips saved mail behind the cursor, which the brief forbids, and lets one flooder silence every newcomer.
A file could be called lost when it first fails to unpack, but a codec that panics or lacks memory fails in the same way, so a sound file could be thrown away.

**Tests.** `open_k42_strangers_text_keeps_to_their_budget`, and `open_k42_a_file_that_its_sender_packed_wrongly_is_lost`. Both are expected to fail.

# N3280: a message's head erased the text or file that a backup had brought

Status: fixed

**Found by** a reader of [N3023](N3023-backup-deletes-a-file-elsewhere.md)'s fix (a model), in the code. A developer (a model) showed it on real processes. That fix caused the first case below. The others came with [N1835](N1835-small-faults-of-backups-and-links.md)'s stand-ins, and were shown only in tests.

**How it showed.** A stand-in is a message from a backup that its mailbox is expected to bring again.

1. A laptop deleted the file of a message with 20,000 characters. A phone in low-data mode took its backup, and had the text. After a sync the text was empty, until the file was fetched, and for good if that expired.
2. A whole file that had come ahead of a backlog went the same way.
3. After `delete --file` on a stand-in, its head erased all of the message. If it had an `--id`, the file came back instead.
4. A deleted stand-in counted as a message that was missing from its sender.

**Cause.** The stand-in was erased as soon as its head came, before it was known what would take its place. A head has no parts, and one whose file was deleted passes for a repeat.

**Fix.** The new row takes over the stand-in's long text and parts. If the head is to be passed over, the stand-in stays. A held message whose long text is on the device starts its timer when that is shown, as a caption does.

**A wrong guess.** The reader also expected a deleted stand-in to come back, since adding one does not remember it. Deleting does, so it stays away. The test of that found case 4.

**Cost.** None but the copying of the parts. A text that is too long for a copy between devices is left out of the phone's own backups while its file is held.

**Tests.** `regressions/device/backups_long_text_is_erased`, and `stand_ins.rs` among the mail's tests. Each was seen to fail.

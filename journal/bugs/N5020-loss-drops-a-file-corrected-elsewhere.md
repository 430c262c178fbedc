# N5020: a loss dropped a file whose text another device had corrected

Status: fixed, and never released

**Found by** a tester (a model), who checked a record of what clients were told against each promise.

**How it showed.** A laptop sent a file, the phone corrected its text, and the swarm was lost. The reader got the new text and no file. `sync` exited with 1 and advised a `resend` that was refused. It said the same of a text that had been withdrawn.

**Cause.** Since [N4485](N4485-loss-revives-words-withdrawn-elsewhere.md), a lost letter was given up if its revision could not follow it from the same device. That treated two kinds alike. Of a withdrawn message or a corrected text nothing stands, so nothing has failed. A corrected file still stands.

**Fix.**

- A letter of which nothing stands is passed over when it cannot go again, and stays saved. That includes one that may have expired before the loss.
- A file goes again, and the device queues the correction too, under the correction's own ID. A reader sees that once, whichever device's copy comes first. A new correction with the same words would have shown twice to a reader who had the first.
- `resend` takes a given-up file whose text was corrected, and sends the correction with it.
- If the correction has been deleted from the device, its words are unknown and the file is still given up. `sync` then says so, and advises no `resend`.

**Tests.** `letters::a_lost_file_goes_again_with_the_text_…`, for a person and for a team, and `regressions/device/withdrawn_words_called_lost.py`. The last two points have none.

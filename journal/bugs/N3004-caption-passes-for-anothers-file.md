# N3004: a file is called saved when the swarm has only its caption

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** One device saved a file under an `--id`, and deleted the file. After a loss its caption went alone. Another device then ran the same `send`, and was told that it was saved. The reader got no file.

**Cause.** The lone caption's item ID keeps the file's label and content bytes, so `is_same_message` accepts it. The only guard, `went_as_text_alone`, is on the first device.

The same mistake lost a saved file. If both devices had saved it before the loss, the second took the caption for its file, and never sent that again.

**Fix.** The end of a lone caption's item ID now follows from its first 13 bytes and the worker's secret, so every device knows it. A device that had saved the file sends it as a further item. A new send exits with 2, as on the first device.
Other content bytes for the caption were rejected on paper: a letter can name only a message that shares them. So was letting a new send through: a reader on 0.5.0 would hide the file.

**Cost.** A sender on 0.5.0 still takes the caption for its file.

**Tests.** `regressions/known/caption_passes_for_anothers_file` and `caption_keeps_out_anothers_saved_file`, which both failed before. The first allowed a refusal with exit 1. It now asks for 2, which is the manual's code for a used ID.
